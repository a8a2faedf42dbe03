# 11.7 The round that a one-class site missed was the best

- **Found by:** the study tester, a model.
- **Symptom:** One site reported a NaN AUC in every round. The round without it won, and the task stopped early.
- **Cause:** The scores were compared on common sites, but the non-finite values were counted over all.
- **Fix:** They count at common sites only, and only beyond the difference in the numbers of reports. Two rounds with equally many but different boxes of one site still differ by a box that is always NaN: a round keeps no value of a single box, so that looks like a divergence on one box. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_round_that_a_box_without_a_finite_metric_missed_has_no_advantage`.
- **Cost:** It waits for cluster version 5.
