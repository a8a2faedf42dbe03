# 7.358 A version had fewer boxes than a contributor's `min_boxes`

- **Found by:** the follow-up tester of [7.353](bug-7.353-min-boxes-raised-after-reservation.md), a model, on real processes. No release has it.
- **Symptom:** Merged tasks had `min_updates` of 3 and 1, and one box had `min_boxes = 3` throughout. The first task was deleted while paused workers delayed a `min_sum_size = 2` sum. The second published that box's update with one other (2 of 2 runs, and neither without the deletion nor on 92ef98a). A box that raised `min_boxes` to 20 during the delay was published with two others, which 92ef98a did not do either.
- **Cause:** The fix of 7.353 limited the round's minimum to the `min_updates` of the lease's remaining tasks. It also added an exception to the released promise in `docs/privacy.md`.
- **Fix:** The round requires the box's whole `min_boxes`, as in 92ef98a, and the exception is gone. The sum still stays whole.
- **Tests:** `test_min_boxes_outlives_the_deletion_of_the_member_that_met_it` and `test_reserved_sum_with_min_sum_size_counts_under_the_raised_rule` in `tests/core/test_raised_min_boxes.py`, which failed first. The second replaces both tests of 7.353, one of which asserted the exception.
- **Real run:** One sum leaves, and neither case publishes.
- **Cost:** The stall of [7.318](bug-7.318-raised-min-boxes-stalls-task.md) remains for a `min_sum_size` sum that is reserved and not yet committed.
- **Follow-up (a new tester, a model):** The new tests are stricter for a reachable `min_boxes`, but none kept the removed assertion for an unreachable one. `test_unreachable_min_boxes_covers_a_reserved_update` restores it, and passes.
- **Second follow-up:** A new tester, a model, reran both real cases. Neither published.
