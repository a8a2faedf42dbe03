# 7.98 The verifier counted pending outliers toward the minimum

- **Found by:** a developer, a model, from another model's lead. No release has it, since outliers counted there.
- **Symptom:** `lomara verify` reported unpublished updates for a round that rightly waited, because one of its `min_updates` boxes had only an outlier. The checks of final and of overdue rounds both did.
- **Cause:** Neither the API's pending list nor a history's `pending` line said which updates are outliers.
- **Fix:** Both have `outliers`, which the two checks leave out.
- **Tests:** `tests/api/test_pending_outliers.py`, and the two outlier cases of `tests/verification/test_safety.py::test_legal_history_breaks_no_promise`. Without the field, their histories are reported as violations.
