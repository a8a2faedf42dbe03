# 7.211 One exception of a merged member split its family

- **Found by:** the tester of the fixes of merged members, a model. New with the fixes of 7.142 and 7.183: `92ef98a` does not have it.
- **Reproduction:** merge two tasks with `min_updates = 3` on three real agents. On one box, `train` raises once for one member.
- **Symptom:** both tasks waited for `(max_staleness + 2) * round_seconds`, and then trained apart for good. `92ef98a` retried the lease, and they stayed merged.
- **Cause:** the failed member had no samples in the update. The leader rejected it, and withheld the version from that box until other boxes had the member's samples.
- **Fix:** a box's first member failure fails the lease, so it is retried. Only a consecutive one leaves the member out of the update.
- **Cost:** a member that always fails costs each box one more lease, also after a restart of its agent.
- **Limit:** two consecutive failures on a box that the member needs still split the family.
- **Test:** `tests/agent/test_failures.py::test_isolated_failure_of_one_member_fails_the_lease`, which failed before.
