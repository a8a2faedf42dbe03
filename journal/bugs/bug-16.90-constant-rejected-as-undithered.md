# 16.90 An honest elastic update that set a constant was rejected as undithered

- **Found by:** a tester, a model, by calling the encoder. The gateway developer, a model, reproduced it with two real agents.
- **Symptom:** With `min_sum_size = 2`, every lease that set a 16-bit tensor to zero at a `work_fraction` of 0.5 was rejected with `invalid`, and the task stayed at version 0. So were 0.8, 2 and 8, other constants, and a float32 model with bfloat16 values.
- **Cause:** The box judges the trained values, and gives exact ones no noise. The gateway judges base + delta, which for a divided delta is a multiple of the base, and so on its grid. A delta below half of a float32 spacing gave the base itself.
- **Fix, test and cost:** as in [16.95](bug-16.95-scaled-update-rejected-as-undithered.md), which has the same cause.
- **Replaced:** The box first ran the gateway's test after the division, and multiplied the deltas by 1 - 2⁻¹⁶ if it failed. That worked here, but changed the update, and did not cover clipping.
