"""The leader's decisions on top of the state machine. No I/O and no clock."""
