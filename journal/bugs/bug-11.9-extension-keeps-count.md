# 11.9 Extending a task did not restart the count of early stopping

- **Found by:** the study tester, a model.
- **Symptom:** A task that had ended at `max_versions` stopped one version after its extension.
- **Cause:** The count restarted only if the task had already stopped early.
- **Fix:** Every change of a stopping key restarts it. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_extension_restarts_the_count_of_early_stopping`.
- **Cost:** It waits for cluster version 5.
