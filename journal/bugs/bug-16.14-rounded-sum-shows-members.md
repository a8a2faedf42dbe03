# 16.14 A sum of two `int8` or `bfloat16` updates showed both

- **Found by:** a tester's lead, which the developer, a model, reproduced on the production encoder and summation.
- **Symptom:** From the sum alone, every value of both `int8` updates was recovered in 19 of 20 trials. With `bfloat16` and unequal weights, 65% to 95% were.
- **Cause:** A float32 sum has 24 bits, and the two values have 8 each.
- **Fix:** From cluster version 5, a site with a `min_sum_size` from 2 to 7 is leased `native` updates, and its gateway rejects rounded ones. Noise had hidden the members too, but made versions inexact. [The design](../sum-confirmation.md#rounded-updates) has both.
- **Cost:** Uploads to such a gateway are up to four times as large, and a box's first lease can expire.
- **Open:** Integers and the deltas of a 16-bit model have so few steps that unequal weights separate them with any encoding.
- **Test:** `tests/gateway/test_rounded_sums.py`, which failed before. Its case of a 16-bit model is a strict xfail.
