# 16.85 Rounds of whole leases waited for leases that no box could take

- **Found by:** a tester of the changes, a model, in the simulator. It was not run on real processes.
- **Symptom:** A synchronous task with `max_leases = 8`, 10 boxes, leases of 55 s and rounds of 62 s fell from a share of 0.855 to 0.592, and from 21 versions to 12. With 20 boxes and rounds of 100 s, it fell from 0.887 to 0.801.
- **Cause:** `plan_end_time` lengthened the round to up to four leases in each slot, but a box trains each version once.
- **Fix:** The count is at most the task's boxes over its `max_leases`. If those leases do not fill `round_seconds`, the round is not planned. The two cases give 0.855 and 0.961. None of 96 workloads with 8 to 26 boxes has a lower share than before rounds were planned.
- **Test:** `tests/scheduling/test_synchronous_share.py::test_round_at_max_leases_waits_for_no_lease_that_lacks_a_box`, seen failing.
- **Cost:** Nine of those workloads lose a gain of 0.02 to 0.21 that the longer round gave them at the price of 15% to 40% of their versions. None had reached 0.90.
