# 16.20 A change of `scalars` ended an evaluation without a warning

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a scalar was added, the last version kept one box's loss of 0.1 as its mean, where both boxes give 0.5. Neither the change nor `wait_for_task` warned. Release 0.5.0 completed the mean.
- **Cause:** Since the fix of 11.12, that change ends the latest version's evaluation as one of `config` does. The warning had its own condition, without `scalars`.
- **Fix:** Both use `changes.py:_starts_revision`.
- **Test:** `tests/api/test_evaluation_changes.py:test_added_scalar_warns_of_the_results_that_a_version_will_lack`.
- **Cost:** None. The version stays short of results.
