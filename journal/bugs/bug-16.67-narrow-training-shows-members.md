# 16.67 A small sum showed the updates of a float32 model that was trained in bfloat16

- **Found by:** the clients tester, a model.
- **Symptom:** With `min_sum_size = 2`, two versions and the manifest's weights gave 99% of one box's trained values exactly. The developer, a model, then found the same for float16, for a merged job's mean trunk, and for float32 with small steps.
- **Cause:** The dither of [16.14](bug-16.14-rounded-sum-shows-members.md) followed the model's dtype, and not the grid that the values are on.
- **Fix:** The box finds that grid from the values, and the gateway rejects narrow values without dither. The tester's script now recovers 5.5%, with 4.3% in its control. [The design](../sum-confirmation.md#dither-by-value) has the measurements and what is open.
- **Test:** `tests/gateway/test_dither.py`.
- **Cost:** About 20 ns for each parameter on the box. At such a site, an agent of 0.5.0 can no longer train in 16 bits.
