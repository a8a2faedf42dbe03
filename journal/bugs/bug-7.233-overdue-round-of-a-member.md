# 7.233 An overdue synchronous round leased no box that only a member needed

- **Found by:** the tester of the fixes of merged members, a model, with random families on five real agents and overloaded cores.
- **Reproduction:** merge two tasks with `max_staleness = 0` and `min_updates = 2` on three boxes. One box has no samples of a member, and another's lease fails near the round's end.
- **Symptom:** the failed box got no further lease. The family split, and the member never published again.
- **Cause:** past its end, a synchronous round gets leases only while it lacks updates. `JobState.count_missing_updates` counted the boxes without samples of a member. Since the fix of 7.142 they stay in the member's round after a split, so the split no longer ended the stall.
- **Fix:** it counts each member's own minimum, without those boxes.
- **Test:** `tests/core/test_members.py::test_overdue_synchronous_round_leases_the_box_that_only_a_member_needs`, which failed before. With three real agents, the member stayed at version 1 before, and now finishes merged.

The follow-up tester of the scheduler, a model, read the change and ran its tests, but did not repeat this case on real processes.
