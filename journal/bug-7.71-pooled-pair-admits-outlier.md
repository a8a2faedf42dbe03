# 7.71 With `min_sum_size = 2`, an outlier was published at full weight

- **Found by:** the tester of sums, a model. The fix of 4.11 introduced it, and no release has it.
- **Symptom:** One of five boxes stepped by 9 instead of 0.001, and a weight went to 2.80 for 1.002. No update was marked.
- **Cause:** With fewer than two other updates at the gateway, `_is_uncorroborated` allowed 10 times the model's norm, whatever the leader knew. The pair then left with one pooled norm, so each member was the other's witness.
- **Fix:** `leadership/gateways.py:_create_norm_limits` derives that limit from the largest recent norms. While it has too few, the limit is 0 until no lease runs or the round is due.
- **Test:** `tests/core/test_min_sum_size.py:test_unequal_pair_is_compared_with_the_updates_of_other_boxes`.
- **Cost:** The outlier's only partner gets no receipt either. An unequal pair waits in a task's first round. If no two other boxes have reported by its end, the pair is still compared only with the model's scale.
- **Open:** That last case is the strict xfail `test_outlier_of_a_pair_that_precedes_all_other_boxes_stays_at_the_gateway`.
