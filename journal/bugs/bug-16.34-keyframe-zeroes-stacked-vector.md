# 16.34 A keyframe rounded the deviations in a stacked buffer to 0

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A network divides by its deviations plus an epsilon, and keeps them in one buffer with the means. Its weights moved by 0.28 instead of 0.000008, with no error.
- **Cause:** Only a whole tensor with one sign kept its small values. The means gave this one both signs.
- **Fix:** Along an axis with an extent of up to 16, each slice with one sign keeps its smallest value. A longer axis does not count, since a column of a large weight matrix can have one sign too.
- **Limit:** Scattered small values among values of both signs still round to 0 for the first round. `frozen_tensors` keeps a buffer out of the keyframe.
- **Test:** `tests/aggregation/test_tensor_scales.py`.
- **Cost:** Such a tensor gets a finer step or stays exact. The format is unchanged.
