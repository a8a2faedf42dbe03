# 16.14 A sum of two `int8` or `bfloat16` updates showed both

- **Found by:** a tester's lead, which the developer, a model, reproduced on the production encoder and summation.
- **Symptom:** From the sum alone, every value of both `int8` updates was recovered in 19 of 20 trials. With `bfloat16` and unequal weights, 65% to 95% were.
- **Cause:** A float32 sum has 24 bits, and the two values have 8 each.
- **Fix:** From cluster version 5, a site with a `min_sum_size` from 2 to 7 is leased `native` updates, and its gateway rejects rounded ones. Noise had hidden the members too, but made versions inexact. [The design](../sum-confirmation.md#rounded-updates) has both.
- **Cost:** Uploads to such a gateway are up to four times as large, and a box's first lease can expire.
- **16-bit models:** Their deltas are a few spacings of the dtype, which unequal weights separate in any encoding. At such a site the box now adds uniform noise of one spacing to each changed value, and sends float32. The sum stays the exact sum of its updates, and the noise is that of the version's own rounding.
  The seed is the delta's digest, so a repetition has the same noise. The exact guess of a value fell from 100% to under 20%, with 5% by chance. The upload to the gateway doubles. [16.67](bug-16.67-narrow-training-shows-members.md) extends this to every dtype.
- **Rejected:** Noise at the gateway, which does not read the base values and so lacks their spacing, and could exceed the members' norms. Noise within a `bfloat16` delta, which has too few bits for it.
- **Open:** Integer tensors. With coprime weights above the range of the changes, `w1 * a + w2 * b` has one solution. So a sum is either exact or hides them, and noise would make a counter wrong. Counters of batches follow from the sample counts, which leave anyway.
- **Test:** `tests/gateway/test_rounded_sums.py`, which failed before. Its case of an integer tensor is a strict xfail.
