# 16.14 A sum of two `int8` or `bfloat16` updates showed both

- **Found by:** a tester's lead, which the developer, a model, reproduced on the production encoder and summation.
- **Symptom:** From the sum alone, every value of both `int8` updates was recovered in 19 of 20 trials. With `bfloat16` and unequal weights, 65% to 95% were.
- **Cause:** A float32 sum has 24 bits, and the two values have 8 each.
- **Fix:** With `min_sum_size`, the gateway adds noise of one rounding step to the heaviest members. See [the design](../sum-confirmation.md#rounded-updates).
- **Still open:** Integers, and the deltas of a 16-bit model, have so few steps that unequal weights separate them. Noise of one step would be as large as the update. Equal weights, through `max_sample_count`, avoid it.
- **Test:** `tests/gateway/test_dithering.py`, with a strict xfail for the 16-bit model.
- **Cost:** Those members' rounding error doubles in variance, and no residual corrects the added part. Each takes several more passes over its values.
