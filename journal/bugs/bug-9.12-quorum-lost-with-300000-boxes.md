# 9.12: The quorum is lost with 300,000 boxes

- **Found by** the review of release 0.5.0, by models.
- **Symptom.** It was [lost twice without a fault](../full-size.md#the-second-attempt), and pausing 200 tasks delayed versions by 48 s.
- **Cause.** Not known.
- **Fix.** Open. That size has not been run since admission changed.
- **Tests.** None.

The coordinators' load after a reconnection or a restart is now bounded by [a window for joins](../joins.md) and [one standby for each cell](../standby.md).
`tests/aggregator/test_report_queue.py`, `tests/deterministic/test_standby.py` and `tests/cells/test_standby_processes.py` test them. A cell that loses its leader and its standby together fails over in about 12 s.
