# 7.27: a resumed evaluation-only task with all its evaluations never finished

- **Found by** the core tester, a model.
- **Symptom.** It stayed `running` with 3 of 3 evaluations.
- **Cause.** `change_task` did not check whether the task was complete.
- **Fix.** It calls `finish_if_complete`.
- **Tests.** `core/test_evaluations.py::test_resumption_finishes_a_task_whose_evaluation_box_count_was_lowered`.
- **Cost.** None.
- **Without the fix.** The test gets `running` for `finished`.
