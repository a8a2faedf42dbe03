# 7.353 A `min_boxes` raised after a reservation revealed the box's update

- **Found by:** the author of 7.344, by reading. Its follow-up tester, a model, showed it on real processes.
- **Symptom:** With `min_sum_size = 2`, one of three boxes raised `min_boxes` while paused workers delayed their sum. That sum was dropped, and the other two sent a sum of the same model, so the two differed by the first box's update (2 of 2 runs, and not without the edit). The bug was never released.
- **Cause:** The commit applied the rule of 7.318 to a reserved update.
- **Fix:** With `min_sum_size`, a reserved update stays, as it does when its box is revoked.
- **Test:** `test_reserved_sum_with_min_sum_size_counts_under_the_raised_rule` in `tests/core/test_raised_min_boxes.py`.
- **Follow-up (a new tester, a model):** On real processes only one sum left. The fix also published that update under its grant's `min_updates`, to avoid the stall of 7.318. That broke a released promise, and was undone ([7.358](bug-7.358-version-below-min-boxes.md)).
