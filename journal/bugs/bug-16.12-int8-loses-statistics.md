# 16.12 With `int8`, a BatchNorm's small channels never got their statistics

- **Found by:** the clients tester, a model.
- **Symptom:** On vital signs in raw units, the held-out accuracy was 0.90 or 0.76 instead of 0.996, with a normal training loss.
- **Cause:** The largest channel's sampling noise set the step of up to 1,024 channels in every round, and the others' deltas rounded to 0.
- **Fix:** A tensor of an `int8` update may be exact, and an agent sends statistics so if its grant has `has_exact_statistics`. That waits for cluster version 5, because a worker of 0.5.0 rejects it. The accuracies are now 0.995 and 0.998.
- **Rejected on paper:** A residual or random rounding within the old format. Both leave errors as large as the step, which can be far more than a small channel's variance.
- **Test:** `tests/aggregation/test_int8_statistics.py`, and `test_int8_task_publishes_the_statistic_of_a_small_channel` on real agents.
- **Cost:** 3 more bytes for each float32 statistic. A ticket names no statistics, so a worker accepts an `int8` upload up to the float32 size. Agents of 0.5.0 still work, and keep the bug.
