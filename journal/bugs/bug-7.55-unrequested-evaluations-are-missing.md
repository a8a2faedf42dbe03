# 7.55: the best version was deleted after a change of the number of evaluations

- **Found by** the tester of the core's fixes, a model. The fixes of 1.11 and 2.17 caused it.
- **Symptom.** `evaluation_box_count` went from 6 to 2, by a change or by a split. `best` stayed version 1, with a
  loss of 0.99, and the model of version 4, with 0.11, was deleted. Raising the count deleted the earlier best.
- **Cause.** The ranking took the evaluations that a version had fewer than another for missing, and gave them the
  worst value, although nobody had requested them.
- **Fix.** A version that reaches its job's `evaluation_box_count` is marked `is_fully_evaluated`, also at the
  upgrade. Such versions are compared by their means.
- **Tests.** The three in `tests/core/test_evaluations.py` with `evaluation_box_count` in their names.
- **Cost.** One Boolean for each version.
