# 7.379 An initial bias was taken for a mask

- **Found by:** the follow-up tester of [7.184](bug-7.184-mask-hides-outliers.md), a model, on real processes. No release has it.
- **Symptom:** A model was the trainable vector `[0, -20, -20]`. One box's step of 1 beside three of 0.01 was an outlier in the first round, and version 1 moved by 0.01, not 0.2575 (2 of 2 runs, and neither with `[0, -20, -21]` nor on 92ef98a).
- **Cause:** At submission no round has shown which tensors are constant, so the vector counted as an additive mask, and the model's norm was 0.
- **Fix:** At submission, an additive mask needs at least two dimensions. The real rerun gave 0.2575, and a matrix mask still hid no outlier.
- **Cost:** As in 92ef98a, a vector mask raises the first round's limit. A trainable matrix that starts with only zeros and one value of -16 or less still counts as a mask in that round.
- **Test:** `test_vector_is_an_additive_mask_only_after_a_round_leaves_it_unchanged` in `tests/aggregation/test_optimizers.py`, which failed first.
- **Follow-up (a new tester, a model):** On real processes, the bias moved as on 92ef98a. A vector mask of -100 hid an outlier only in the first round, and one of -1e9 in none. On 92ef98a, both hid it in all three.
