# 16.116 A gateway rejected an update whose values shrank until base + delta was 0

- **Found by:** the clients tester, a model, on real processes.
- **Symptom:** With `min_sum_size = 2`, a task stayed at version 0 if 12 of a buffer's 40 values fell from 1 to 1e-9 and the others were exact fractions.
- **Cause:** Only 70% were on bfloat16's grid, so the box added no noise. At the gateway the others were 0, which its test omits, so all that remained were on the grid.
- **Fix, test and cost:** as in [16.95](bug-16.95-scaled-update-rejected-as-undithered.md). The tester's script passes with it. An update that declares no dither can still be rejected in this way.
