"""The state machine of log formats 1 to 3."""
