# 16.90 An honest elastic update that set a constant was rejected as undithered

- **Found by:** a tester, a model, by calling the encoder. The gateway developer, a model, reproduced it with two real agents.
- **Symptom:** With `min_sum_size = 2`, every lease that set a 16-bit tensor to zero at a `work_fraction` of 0.5 was rejected with `invalid`, and the task stayed at version 0. So were 0.8, 2 and 8, other constants, and a float32 model with bfloat16 values.
- **Cause:** The box judges the trained values, and gives exact ones no noise. The gateway judges base + delta, which for a divided delta is a multiple of the base, and so on its grid. A delta below half of a float32 spacing gave the base itself.
- **Fix:** After a division, the box runs the gateway's own test. Only if that fails, it multiplies the deltas by 1 - 2⁻¹⁶. The test ignores values whose delta is rounded away.
- **Rejected:** Multiplying by `work_fraction` at the gateway, which does not get it unless the policy allows `timings`. Scaling every divided update worked, but cost the exactness of those that need none.
- **Test:** `tests/gateway/test_dither.py`, from `test_dithered_update_that_sets_a_constant_is_accepted`. 13 cases failed before.
- **Cost:** Such an update is 0.0015% smaller, so a zeroed value keeps that part of its base.
