# 7.95 With `min_sum_size = 2`, an unequal pair without an outlier never leaves its gateway

- **Found by:** the tester of the follow-up fixes, a model, at `5d9bb2f`. A remainder of 4.11: `92ef98a` has it too.
- **Reproduction:** A model has 64 weights of 0.1, and `min_updates = 4`. Three boxes with 10 samples step by 0.01. Two slower boxes with 250 samples, behind a gateway with `min_sum_size = 2`, step by 0.26 and 0.005.
- **Symptom:** The task stays at version 0 with 3 of 4 boxes, and shows no error. It finishes without `min_sum_size`, or if the pair is no slower than the others.
- **Cause:** The gateway's limit was 15 to 30 times the other boxes' norm, whatever the sample counts. The leader allows 30 times, and up to 25 times that for a box with more samples.
- **Fix:** That of 7.94: the gateway applies the leader's own rules.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_pair_with_a_norm_in_proportion_to_its_samples_leaves_the_gateway`. With real agents and a real gateway, the task finishes with the weighted mean of all five boxes.
