# 2.17: an infinite loss made a version the best

- **Found by** the agent tester, a model.
- **Symptom.** The box with most of the samples had an infinite loss on one version. That version got the
  other box's low loss and became `best`, with no error.
- **Cause.** The agent dropped a non-finite scalar silently, and the ranking compared means over different
  boxes as equals.
- **Fix.** The agent sends `not_finite.NAME` in its place. That is a valid scalar of box protocol 1, so
  earlier workers and gateways accept it. An update has it only if the grant lists it, because workers reject
  undeclared scalars there. The cluster counts an error, and ranks by the number of such reports first. A
  result that is merely missing, as from an earlier agent, is given the worst value that a box reported for
  either of the two versions compared.
- **Tests.** In `tests/core/test_evaluations.py`: `test_missing_or_non_finite_result_is_no_advantage` and
  `test_non_finite_training_metric_is_no_advantage`.
  `tests/agent/test_failures.py::test_non_finite_scalar_is_sent_as_its_marker`.
- **Cost.** Of two nearly equal versions, the one with more evaluations is `best`. The published mean is still
  that of the finite values, with `non_finite_counts` beside it: a metric such as AUC can be NaN on one box
  for every version.
- **Rejected or failed.** Ranking only complete versions would freeze `best` in a fleet with dropouts, where
  few versions get every evaluation. A single scan in version order failed the oracle in 3 of 30 seeds,
  because the comparison is not transitive; the selection now starts from the versions with the most results.
