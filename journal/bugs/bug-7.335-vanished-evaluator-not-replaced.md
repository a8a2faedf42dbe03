# 7.335 No box replaced an evaluator that had gone offline

- **Found by:** the core tester, a model.
- **Symptom:** On real nodes with protocol clients, three boxes were leased on a version after its only evaluator had disconnected. None evaluated, and `best` was a worse version, in both runs.
- **Cause:** The offline box counted as a pending evaluation until its lease's deadline, which is usually after the next version.
- **Fix:** A box that goes offline before its result joins `failed_evaluators` (7.188), so the next training lease also evaluates. The real case then passed. Cost: one further evaluation if the box returns. A lease that only evaluates is still replaced at its deadline, since its version stays the latest.
- **Test:** `tests/core/test_doubtful_evaluators.py:test_box_that_goes_offline_without_its_result_has_a_replacement`.
