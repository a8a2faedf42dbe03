# 16.57 A leader that could only receive answered reads with `unavailable`

- **Found by:** CI, once, in `faults/test_injector.py::test_cut_off_leader_refuses_reads_while_the_majority_publishes`. It is a regression of the leader's longer wait for a slow etcd.
- **Symptom:** A leader whose outgoing traffic was dropped held a read for 10 s, then answered `unavailable`, and called itself the leader meanwhile. With etcd's leadership moved to its node first, 3 of 4 real runs showed it.
- **Cause:** The leader asked only its own etcd member whether there is a quorum. That member hears of the next Raft leader, so it has one. The new leader sends no entries before a member answers, so the member's copy did not show the new epoch either.
- **Fix:** While an append is overdue, the leader also asks every member for its version. If no majority answers in 1.5 s, it answers `no_quorum` until the append commits. It still leads on if the append commits within 10 s. Four real runs then answered after 3.2 to 3.3 s.
- **Tests:** `consensus/test_hedging.py::test_stalled_write_reports_a_lost_quorum_only_without_a_reachable_majority`, `faults/test_injector.py::test_leader_of_etcd_that_can_only_receive_refuses_reads`.
- **Cost:** Up to two small requests a second to each member, while an append is overdue.
- **A wrong guess:** 16.56 came from the same test, and its fix changed only the error of a read that waited for admission. The stalled append behind it was probably this bug.
