# 7.257 A scheduled `best_mode` was dropped without a warning

- **Found by:** the tester of 7.231, a model, on a real cluster. No release has it.
- **Symptom:** One change scheduled `best_mode = "min"`, and a later one only `best_metric = "accuracy"`. The ranking was reversed without the warning of 7.231.
- **Cause:** The warning compared the result with the task's current spec, not with the one that the change replaces.
- **Fix:** It applies the earlier pending changes first.
- **Test:** `tests/api/test_best_mode.py::test_warning_is_about_the_mode_that_the_change_replaces`, which failed first.
- **Follow-up (a new tester, a model):** Reran the scheduled, immediate and 92ef98a SDK cases on a real cluster, and found nothing.
