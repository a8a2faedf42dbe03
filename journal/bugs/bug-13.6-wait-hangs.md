# 13.6 wait_for_task hung after a pause, or with a box without rows

- **Found by:** the study and followups testers, models.
- **Symptom:** A finished task stayed `is_evaluating`, and a task that only evaluates never ended.
- **Cause:** A stored flag for a paused site outlived the last review. No rows counted as a failure, and the waiting ignored that the remaining boxes were too few for a mean.
- **Fix:** `is_evaluating` is whether the record awaits a version. No rows is an answer without weight, which enters no mean. A task that only evaluates finishes once enough boxes have answered and no other can. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_pause_of_a_site_that_has_answered_delays_nothing` and `test_box_without_rows_has_answered_and_enters_no_mean`.
- **Cost:** It waits for cluster version 5. Such a task ends with an `evaluation_count` below `evaluation_box_count`.
