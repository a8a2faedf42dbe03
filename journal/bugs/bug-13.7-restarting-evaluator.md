# 13.7 An evaluator that was killed in each evaluation was never replaced

- **Found by:** the blobs tester, a model.
- **Symptom:** A task lacked its second evaluation for 150 s while two boxes were idle.
- **Cause:** A lost lease was no failure, and the box was never offline for long.
- **Fix:** An open lease that its box no longer has counts as the failure `evaluate.lost`. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_box_that_restarts_in_each_evaluation_is_replaced`.
- **Cost:** It waits for cluster version 5. Three lost leases in a row replace a member, whatever lost them.
