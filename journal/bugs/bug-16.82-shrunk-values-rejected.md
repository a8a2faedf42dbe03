# 16.82 A gateway rejected dithered updates whose values shrank

- **Found by:** a tester of the changes, a model, on real processes.
- **Symptom:** With `min_sum_size = 2`, a float32 task never published if a running variance fell from 1 to 0.00006. Each update was `invalid`, as "rounded to F16 without dither". It published with a variance of 0.04, and before [16.69](bug-16.69-undithered-held-updates.md) was fixed.
- **Cause:** The gateway tests base + delta. A delta near -1 has a spacing of 2⁻²⁴, so it rounds away the small result's last bits and its noise, and the rest fits float16.
- **Fix:** A nonzero value that is over 64 times smaller than its delta counts as on no grid. Omitting such values instead could lift the others over 90%, in a tensor that the box rightly left without noise.
- **Test:** `tests/gateway/test_dither.py::test_dithered_update_whose_values_shrink_is_accepted`, seen failing.
- **Cost:** The gateway does not notice an earlier agent's missing dither in a tensor of which over 10% shrinks that much. The update's other tensors still show it.
