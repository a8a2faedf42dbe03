# 16.89 Followers report no leader after one slow read of etcd

- **Found by:** a tester of the status, a model, on saturated cores and then by pausing etcd.
- **Symptom:** With every etcd paused for 1.3 s in each 4.3 s, 23 of the followers' 309 statuses said "No quorum". None of the leader's did, and the epoch stayed.
- **Cause:** `Driver._follow`, `_watch_head` and `_load` forgot the leader after one read that took 1 s. The leader checks the members before it draws that conclusion.
- **Fix:** `KnownLeader` keeps the name while a majority of the members answer that they have a leader, for up to the 10 s after which the leader gives up too. The check runs beside the next read.
  A failed read still has its effect wherever a stalled log matters: the answer to a worker's probe, the link budget, downloads and the evidence of a leader's isolation.
- **Tests:** `api/test_slow_reads.py` and `consensus/test_hedging.py::test_check_of_the_members_ends_at_the_first_proof`. With the same pauses, 0 of 293 statuses were wrong.
- **Cost:** A follower whose members are all silent, its own too, reports the loss a second later. Seconds in one run of each, on real processes:

| Fault | Before | After |
| --- | --- | --- |
| Every etcd is paused: no leader | 1.23 | 2.09 |
| The two other members are paused: no leader | 1.18 | 1.20 |
| The two other nodes are killed: no leader | 1.09 | 1.19 |
| The leader's node is killed: the next leader | 0.56 | 0.52 |
