# 11.10 A task without a finite metric never stopped early

- **Found by:** the reports tester, a model.
- **Symptom:** With a NaN loss from version 0, it ran to `max_versions`.
- **Cause:** The count started at the best version, and there was none.
- **Fix:** Without one, it starts at version 0 or the last change. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_task_without_a_finite_metric_stops_early`.
- **Cost:** It waits for cluster version 5.
