# 11.7 The round that a one-class site missed was the best

- **Found by:** the study tester, a model.
- **Symptom:** One site reported a NaN AUC in every round. The round without it won, and the task stopped early.
- **Cause:** The scores were compared on common sites, but the non-finite values were counted over all.
- **Fix:** They count at common sites only, and only beyond the difference in the numbers of reports. Two rounds with equally many but different boxes of one site still differ by a box that is always NaN: a round keeps no value of a single box, so that looks like a divergence on one box. See [the design](../evaluation-record.md).
- **The remainder:** A tester of the fixes, a model, showed that remainder on real processes in 2 of 2 runs. With two boxes of one site in each round, version 1 stayed the best at an AUC of 0.55, and the task stopped at 0.71. Two rules were rejected on paper. Ignoring a box whose previous value was also not finite would hide a lasting divergence. Ignoring a box that has never had a finite value needs state for each box and task, and hides a divergence when a large fleet gives each round new boxes.
- **Second fix:** A round that a training metric ranks keeps, for up to 256 boxes, whether their value was finite. The boxes with the least hashes stay, so two rounds sample the same ones. Non-finite values count on common boxes, as in evaluations.
  If those tie, a stratified test of the common sites' rates decides, so a divergence shows without common boxes, and a few boxes that are always NaN do not. Rounds from before the choice of the metric keep the first rule.
  One new box with a NaN cannot be told from one that is always NaN, and does not count. Bit masks of the boxes were rejected: with 8 boxes, 12% of the NaN boxes would collide with a finite one.
- **Test:** `tests/core/test_evaluation_record.py:test_round_that_a_box_without_a_finite_metric_missed_has_no_advantage`, and the four after it.
- **Cost:** Up to 256 names for each retained version. It waits for cluster version 5.
