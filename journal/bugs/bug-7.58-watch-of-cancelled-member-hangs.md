# 7.58: the watch of a cancelled member never ended

- **Found by** the tester of the core's fixes, a model. The fix of 2.2 caused it.
- **Symptom.** One of two boxes had no sample of a merged task. After its cancellation, `watch_task` waited
  indefinitely for a round that showed 2 of 2 boxes. Lowering `max_versions` was refused for such a round.
- **Cause.** Both counted the boxes without samples of the task, which the seal does not.
- **Fix.** Both use `count_member_boxes`.
- **Tests.** `tests/api/test_task_end.py::test_cancelled_member_ends_if_too_few_boxes_had_its_samples` and
  `tests/core/test_members.py::test_member_can_end_before_a_round_that_lacks_its_own_minimum`.
- **Cost.** None.
