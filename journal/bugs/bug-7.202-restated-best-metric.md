# 7.202 Restating `best_metric` reset its `best_mode`

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** With `best_metric = "loss"` and `best_mode = "max"`, `lomara task update TASK best_metric=loss retain_versions=20` moved the best version from 3 to 1, without a warning.
- **Cause:** The fix of 7.167 reset the mode whenever a change named `loss` or `accuracy`.
- **Fix:** It does so only if the metric differs from the one that the task would have at that version.
- **Test:** `tests/api/test_best_mode.py:test_restated_metric_keeps_its_mode`.
