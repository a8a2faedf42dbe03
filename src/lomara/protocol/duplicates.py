"""How two boxes with one name agree on which of them stays connected."""

# In an upgrade request: admit the box only if no other connection has its name.
STANDBY_HEADER = "lomara-standby"
DUPLICATE_NAME_MESSAGE = "another connection has this box's name"  # Ends a close frame's reason.
