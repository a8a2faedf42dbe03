# 7.353 A `min_boxes` raised after a reservation revealed the box's update

- **Found by:** the author of 7.344, by reading. Its follow-up tester, a model, showed it on real processes.
- **Symptom:** With `min_sum_size = 2`, one of three boxes raised `min_boxes` while paused workers delayed their sum. That sum was dropped, and the other two sent a sum of the same model, so the two differed by the first box's update (2 of 2 runs, and not without the edit). The bug was never released.
- **Cause:** The commit applied the rule of 7.318 to a reserved update.
- **Fix:** With `min_sum_size`, a reserved update stays, as it does when its box is revoked. The round then needs the grant's `min_updates`, which is at least the earlier `min_boxes`, so 7.318 does not return.
- **Test:** `test_reserved_sum_with_min_sum_size_counts_under_the_rule_of_its_grant` in `tests/core/test_raised_min_boxes.py`, which failed first.
- **Cost:** That one update is published under the earlier `min_boxes`, like one that already has a receipt. The file's last test shows it, as an expected failure.
