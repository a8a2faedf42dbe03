# 16.19 A task that only evaluates ignored the correction of its filter

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A `config` selected no rows on any box, and the task finished without a result. The correction was confirmed without a warning, and no box evaluated it. Release 0.5.0 did.
- **Cause:** The fix of 13.6 counts a box without rows as an answer. A change deleted those answers, but a finished task kept their count.
- **Fix:** A change of the evaluation's settings or sites also resets the count, so the task runs until those boxes have answered again.
- **Test:** `tests/cells/test_panels.py:test_boxes_without_rows_are_asked_again_after_a_change_of_the_evaluation`.
- **Cost:** None.
