# 16.13 A keyframe rounded a buffer's small values to 0

- **Found by:** the clients tester, a model.
- **Symptom:** A network that divides by a constant buffer failed every lease with `invalid_tensors`, and stayed at version 0.
- **Cause:** The step followed the tensor's median magnitude, and no failure dropped the keyframe.
- **Fix:** The step also follows the smallest nonzero value of a tensor with one sign, or else its smallest row or column. A tensor that would need over 16 bits stays exact. From cluster version 5, a lease that fails with `invalid_tensors` drops the keyframe.
- **Limit:** Scattered small values of a tensor with both signs look like weights, and still round to 0 for one round. An exception in the trainer drops the keyframe [only in an overdue round](bug-16.33-keyframe-exception-stalls.md).
- **Test:** `tests/aggregation/test_tensor_scales.py` and `tests/core/test_keyframes.py`.
- **Cost:** The keyframe of a pretrained ResNet-18 has 7.72 bits a parameter instead of 7.55, and takes about 1 s of CPU time instead of 0.35. That of all-MiniLM-L6-v2 has 7.19 instead of 7.17. If workers of two releases create a keyframe and its first patch, their steps can differ. The digest then fails, and boxes download that version whole. A tensor of one sign with values near 0 stays exact, so `faults/test_version_patches.py` now centres its uniform tensors.
