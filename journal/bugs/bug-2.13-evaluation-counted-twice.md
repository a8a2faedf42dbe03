# 2.13: a box's evaluation counted more than once

- **Found by** the agent tester, a model.
- **Symptom.** A box whose training failed or was restarted evaluated the version again with each lease. So
  did a box after `cancel` and `resume`. The mean and `best` were wrong.
- **Cause.** Evaluations were counted, and no record named their boxes.
- **Fix.** Each version has `evaluating_boxes` and `evaluated_boxes` (`core/evaluations/results.py`). Demand derives
  from them, and a box in the second set is not counted again. The set is cleared once no evaluation can
  arrive. `add_evaluation` takes several boxes, for a gateway's pooled report. Format 2 stored no names, so
  the upgrade excludes the boxes that it knows to be past the latest version. A box whose lease failed before
  the upgrade may count once more for that one version.
- **Tests.** In `tests/core/test_evaluations.py`: `test_second_lease_of_a_box_does_not_evaluate_again`,
  `test_resumption_repeats_no_evaluation_and_finishes_a_complete_task` and
  `test_means_and_best_version_equal_the_oracle`.
- **Cost.** The names of the evaluating boxes of the last few versions are in the state. Means that a release
  stored stay as they are.
