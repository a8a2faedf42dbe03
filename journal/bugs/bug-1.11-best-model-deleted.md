# 1.11: the best version's model was deleted

- **Found by** the tasks tester (the changes of the spec: the design review), a model.
- **Symptom.** A version with one of its two evaluations outranked the best one, whose model was deleted. A
  change of `evaluation_box_count` or `best_metric` deleted it at once.
- **Cause.** Retention kept only the version that ranked first at that moment, by provisional means and by the
  current spec.
- **Fix.** `core/evaluations/ranking.py:list_best_numbers` also retains each version that can still receive an evaluation,
  the best of the final ones, and the best of the complete ones. It does so for the last 10 rankings that the
  task had or has scheduled. Only the removal of `best_metric` releases them.
- **Tests.** In `tests/core/test_evaluations.py`: `test_partial_evaluation_does_not_delete_the_best_model`,
  `test_version_that_becomes_the_best_late_keeps_its_model`, `test_change_of_the_ranking_keeps_the_best_model`
  and `test_means_and_best_version_equal_the_oracle`.
- **Cost.** Up to three models for each ranking, and one for each old version with a lease that still
  evaluates it.
