# 9.12: The quorum is lost with 300,000 boxes

- **Found by** the review of release 0.5.0, by models.
- **Symptom.** It was [lost twice without a fault](../full-size.md#the-second-attempt), and pausing 200 tasks delayed versions by 48 s.
- **Cause.** In a later run, all three etcd members defragmented within 3 s in the drain, and had no quorum for over 11 s. The loss while the boxes first connected is unexplained.
- **Fix.** Members defragment in turns, and only while all of them vote. [Two runs at full size](../full-size-after.md) lost no leader without a fault, and with three coordinators the pauses delayed versions by 3.1 s.
  [Two later runs on five coordinators](../full-size-final.md) kept the share and had no election without a fault. The fix of [16.101](bug-16.101-request-waits-for-handshake.md) brought their lag through the faults under 10 s.
  [The last run on three](../full-size-release.md) kept every promise, with a longest lag of 7.7 s and no election of etcd. One cell changed its leader when the network stalled for 0.9 s.
  The bug is open for a lag of 11.5 s in the pause on five, and for one earlier election of 1.2 s. Its probable cause is the log reads of replicas that catch up, which every etcd member executes.
- **Tests.** `consensus/test_maintenance_turns.py`.

The coordinators' load after a reconnection or a restart is now bounded by [a window for joins](../joins.md) and [one standby for each cell](../standby.md).
`tests/aggregator/test_report_queue.py`, `tests/deterministic/test_standby.py` and `tests/cells/test_standby_processes.py` test them. A cell that loses its leader and its standby together fails over in about 12 s.

Pauses now [share the plan's restarts](../root-cost.md), and a slow leader no longer resigns. `tests/leadership/test_large_clusters.py` and `tests/api/test_isolation.py` test that.
