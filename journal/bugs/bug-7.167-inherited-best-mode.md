# 7.167 A changed `best_metric` kept the previous metric's `best_mode`

- **Found by:** a tester of clients, a model.
- **Symptom:** After `best_metric = "auc"` with `best_mode = "max"`, `lomara task update TASK best_metric=loss` made the highest loss the best, and retention deleted the version with the lowest.
- **Cause:** A patch keeps every other key, also the mode that the previous metric had required.
- **Fix:** The API adds `best_mode = null` to a change to `loss` or `accuracy` that states no mode, so stored logs replay unchanged. Another metric has no default, and keeps the mode with a warning: a refusal would break released programs. The SDK states a task file's mode whenever its metric changes.
- **Test:** `tests/api/test_best_mode.py`.
