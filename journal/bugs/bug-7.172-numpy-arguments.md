# 7.172 NumPy numbers as SDK arguments raised `TypeError`

- **Found by:** a tester of clients, a model.
- **Symptom:** `update_task(..., from_version=np.int64(4))` and `set_task_weight(task, np.float64(2))` failed.
- **Cause:** Only specs were converted.
- **Fix:** Every request body uses the same conversion.
- **Test:** `tests/client/test_calls.py:test_numpy_numbers_are_arguments`.
