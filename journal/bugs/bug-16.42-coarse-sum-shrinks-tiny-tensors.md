# 16.42 A coarse pooled sum shrinks tiny tensors (open)

- **Found by:** a tester of the fixes, a model.
- **Symptom:** Two boxes with `min_sum_size = 2` and 0.03 bits a parameter added constant deltas for 40 rounds. Tensors of 4 values got 0.90 of their change, and 1.04 without `min_sum_size`. The standard error is about 0.04.
- **Cause:** `encode_rounded_chunk` scales a sum's chunk down if its draw exceeds the noise factor, so that each head passes its norm check. With the same 64 seeds at 0.06 bits, the ratio is 0.91 with that bound and 0.98 without. At 0.25 bits both are 1.005.
- **Possible fix, not tried:** Give a tiny chunk a step so fine that no draw exceeds the bound.
- **Test:** `tests/aggregation/test_tensor_scales.py`, an expected failure.
