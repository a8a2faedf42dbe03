# 16.14 A sum of two `int8` or `bfloat16` updates showed both

- **Found by:** a tester's lead, which the developer, a model, reproduced on the production encoder and summation.
- **Symptom:** From the sum alone, every value of both `int8` updates was recovered in 19 of 20 trials. With `bfloat16` and unequal weights, 65% to 95% were.
- **Cause:** A float32 sum has 24 bits, and the two values have 8 each.
- **Open.** Noise of one rounding step on the members hid them, but made versions inexact, and was removed. [The design](../sum-confirmation.md#rounded-updates) has its numbers and the option that is left.
  Integers and the deltas of a 16-bit model have so few steps that unequal weights separate them with any encoding.
- **Test:** `tests/gateway/test_rounded_sums.py`, all strict xfails.
