# 7.71 With `min_sum_size = 2`, an outlier was published at full weight

- **Found by:** the tester of sums, a model. The fix of 4.11 introduced it, and no release has it.
- **Symptom:** One of five boxes stepped by 9 instead of 0.001, and a weight went to 2.80 for 1.002. No update was marked.
- **Cause:** With fewer than two other updates at the gateway, `_is_uncorroborated` allowed 10 times the model's norm, whatever the leader knew. The pair then left with one pooled norm, so each member was the other's witness.
- **Failed attempt:** A limit derived from the largest recent norms caused 7.94 and 7.95, and missed a pair that preceded all other boxes.
- **Fix:** That of 7.94.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_pair_that_precedes_all_other_boxes_is_compared_with_them`.
- **Cost:** The outlier's only partner gets no receipt either.
