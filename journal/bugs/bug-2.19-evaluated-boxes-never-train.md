# 2.19: boxes that only evaluated a version never trained it

- **Found by** the tasks tester, a model.
- **Symptom.** A task that was extended before its evaluations were complete, or paused while they ran, got no
  further lease.
- **Cause.** One set, `contributors`, excluded boxes from both kinds of lease, and only some transitions
  rebuilt it.
- **Fix.** `Job.evaluators` is a set of its own, and `Job.excluded_boxes` selects by demand. The upgrade
  rebuilds `contributors`, which frees a task that is already stuck.
- **Tests.** In `tests/core/test_evaluations.py`: `test_box_that_only_evaluated_a_version_trains_it` and
  `test_upgrade_keeps_the_evaluations_and_frees_the_boxes_to_train`.
- **Cost.** None.
