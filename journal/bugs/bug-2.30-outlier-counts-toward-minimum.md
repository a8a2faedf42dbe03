# 2.30: An outlier counted toward `min_updates` and `min_boxes`

- **Found by** the replay tester, a model.
- **Symptom.** With both minimums at 2 and one diverged box, a version was exactly the other box's update.
- **Cause.** `advance_round` counted every box with a receipt. Outliers were chosen afterwards, at the seal.
- **Fix.** `review_held_sums` judges the held sums before the minimum is tested, and `Round.box_count` omits the
  boxes that have only outliers. Task changes, gateways' deadlines, the status and the client's watch read that count.
  `target_updates` still counts them, so a round in which every box has reported does not wait.
- **Tests.** `test_outlier_does_not_count_toward_the_minimum` and the tests after it in `core/test_outliers.py`;
  `test_round_that_needs_an_outlier_for_its_minimum_is_delayed` on real agents.
- **Cost.** A task whose `min_updates` equals its number of boxes stops at an outlier until a box joins or the task is
  changed. The status names the box and the remedies. Three tests and three scripts relied on such rounds.
- **Rejected on paper.** Leasing the same version to the box again would break the promise of one acknowledged update
  for each box and base version, and a box that always diverges would fill the disks.
- **Since the rule was replaced**, [other tests](../replaced-scripts.md) cover this case.
