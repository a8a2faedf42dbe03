"""The reasons of a closed control connection after which a box tries its site's gateway first."""

# Each ends a close frame's reason.
LINK_RESET_MESSAGE = "the worker's link to the leader was reset"
FALLBACK_LIMIT_MESSAGE = "too many boxes are leaving their sites' gateways"
