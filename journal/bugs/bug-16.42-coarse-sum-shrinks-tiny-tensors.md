# 16.42 A coarse pooled sum shrank tiny tensors

- **Found by:** a tester of the fixes, a model.
- **Symptom:** Two boxes with `min_sum_size = 2` and 0.03 bits a parameter added constant deltas for 40 rounds. Tensors of 4 values got 0.90 of their change, and 1.04 without `min_sum_size`. The standard error is about 0.04.
- **Cause:** `encode_rounded_chunk` scales a sum's chunk down if its draw exceeds the noise factor, so that each head passes its norm check. With the same 64 seeds at 0.06 bits, the ratio is 0.91 with that bound and 0.98 without. At 0.25 bits both are 1.005.
- **Fix:** The rate allocation of a sum admits only strides and steps whose decoded norm is within the bound by at least 4 standard deviations. That choice precedes the draw, so it adds no bias. Drawing again after an excess would have kept the bias. The scaling remains for the rare excess.
- **Result:** The mean factor of that scaling, over equal draws of normal values:

  | Values in the tensor | 0.01 bit, before | After | 0.06 bit, before | After |
  | --- | --- | --- | --- | --- |
  | 1 | 0.70 | 1.0000 | 0.77 | 1.0000 |
  | 4 | 0.76 | 1.0000 | 0.87 | 1.0000 |
  | 30 | 0.93 | 1.0000 | 0.95 | 1.0000 |
  | 3,072 | 1.00 | 1.0000 | 0.99 | 1.0000 |

- **Test:** The two tests of a coarse sum in `tests/aggregation/test_tensor_scales.py`.
- **Cost:** A sum of 100 pairs of tensors with 4 and 3,072 values grew from 0.199 to 0.215 bit a parameter at a planned 0.06. From 0.25 bit, and for large tensors, sizes are unchanged. The bound gives way if the sum would exceed its members' sizes, which members of 4 bits prevent.
