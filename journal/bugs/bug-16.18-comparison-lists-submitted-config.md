# 16.18 A comparison listed a config that had evaluated nothing

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A task that only evaluates was corrected from `threshold = 70` to 0.7 before its first evaluation. `task compare` and the MLflow export listed 70 beside the result of 0.7, without a warning. Release 0.5.0 was right.
- **Cause:** The fix of 11.14 reverses every change after the compared version. Each change of such a task is from version 1, and its results belong to version 0.
- **Fix:** A change records an empty reverse patch if the earlier spec has published no version and has no evaluation.
- **Test:** `tests/core/test_key_effects.py:test_comparison_lists_the_settings_that_evaluated_version_0`.
- **Cost:** None. If its mean mixes two settings, the first are listed, and the change has warned.
