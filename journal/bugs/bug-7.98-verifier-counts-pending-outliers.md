# 7.98 The verifier counted pending outliers toward the minimum

- **Found by:** a developer, a model, from another model's lead. No release has it, since outliers counted there.
- **Symptom:** `lomara verify` reported unpublished updates for a round that rightly waited, because one of its `min_updates` boxes had only an outlier. The checks of final and of overdue rounds both did.
- **Cause:** Neither the API's pending list nor a history's `pending` line said which updates are outliers.
- **Fix:** Both have `outliers`, which the two checks leave out.
- **Tests:** `tests/api/test_pending_outliers.py`, and the two outlier cases of `tests/verification/test_safety.py::test_legal_history_breaks_no_promise`. Without the field, their histories are reported as violations.
- **Review,** by a model that did not write the fix: the checker was not as strict. It believed the cluster's list, so a cluster that stranded a round and called its updates outliers passed. `verification/outliers.py` now refutes a list in which no update has 3 times the other boxes' median sketch norm or 100 times their sample count. The two "false outlier" cases of `test_safety.py` failed before that. A history without sketches is still believed.
- **Reverted:** without the API's field `test_pending_outliers.py` fails, and without the checker's exemption both legal cases do.
