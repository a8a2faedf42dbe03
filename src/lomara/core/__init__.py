"""The replicated state machine: tasks, leases, rounds and versions. No I/O and no clock."""
