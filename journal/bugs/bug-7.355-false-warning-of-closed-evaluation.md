# 7.355 A change falsely warns that a version gets no further evaluation

- **Found by:** the tester of the fix of 7.349, a model.
- **Symptom:** On real nodes, a `min_sum_size = 2` gateway held one evaluation while three leases ran. A change of `config` warned that the version had evaluations of the previous settings and would get no further one. It got four of the new settings, in all four such cases.
- **Cause:** The warning counted a pool that could reach `min_sum_size` only with the leases that the change revokes. No release had the bug.
- **Fix:** It counts only pools that already have `min_sum_size` results.
- **Test:** `tests/api/test_evaluation_changes.py:test_warning_counts_only_pools_with_min_sum_size_results`.
- **Real follow-up (a new tester, a model):** In 39 random sequences of changes on real processes, no warned version had a result of the new `config`.
