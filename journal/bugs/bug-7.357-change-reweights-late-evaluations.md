# 7.357 A change of `max_sample_count` reweighted an earlier version's late evaluations

- **Found by:** the client tester, a model.
- **Symptom:** Three real boxes with 1,000 samples each reported the losses 1, 4 and 4 for version 0, the last two after version 1 was published. With `max_sample_count = 10` from version 2, version 0 got 1.06, also through a `min_sum_size` gateway. Either setting alone gives 3.
- **Cause:** `count_evaluation` limited each weight with the task's spec at the evaluation's arrival.
- **Fix:** In format 3, a change records the previous limit in each version that gets no further lease with `evaluate`. The lease's own record would not do, because a pooled evaluation arrives after its lease has ended. It costs one field in each version's record.
- **Not reproduced:** a gateway averages a pool with the limit in its latest ticket, which another member's later lease could replace in a merged job. In a real run, the pool's mean was correct.
- **Test:** the three tests of `max_sample_count` in `tests/core/test_evaluation_settings.py`.
- **Follow-up:** A new tester, a model, reran both real cases, which gave 3. A pooled evaluation that arrived after two changes of the limit and a killed leader also kept its version's limit.
