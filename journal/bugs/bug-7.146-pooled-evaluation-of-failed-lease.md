# 7.146 With min_sum_size, evaluations did not count if training failed

- **Found by:** a tester, a model.
- **Symptom:** When `train` raised on every box of such a site, version 0 never got an evaluation. Without `min_sum_size` it does.
- **Cause:** The leader inferred from a lease's outcome whether the gateway held its evaluation, and took a failed lease to have none. The pool never had enough boxes to become due.
- **Fix:** The gateway states it with the lease's release, in `BoxSent.is_evaluation_held`. An earlier leader ignores the field.
- **Test:** `tests/gateway/test_held_evaluations.py::test_evaluations_count_although_training_fails`, which failed first.
- **Real processes:** of four agents whose `train` raises, 0 evaluations counted before the fix, and 4 after it.
- **Follow-up tester, a model:** Five real agents with distinct values and a failing `train`, at sites with `min_sum_size` 3 and 2, gave 5 evaluations and the exact mean.
