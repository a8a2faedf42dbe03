# 7.125: a recovery from an outdated cluster directory lost a surviving majority's writes

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With a copy of the cluster directory from before a growth to five coordinators, `cluster recover` saw one
  lagging survivor of three, and made its log the cluster's. A confirmed task and a revocation were lost.
  `cluster members` exited with 0 while an added coordinator was down.
- **Cause.** Both commands took the coordinators only from the directory's `cluster.toml`.
- **Fix.** They follow the latest node list that any supervisor reports. If no coordinator that the copy lists knows of the
  change, they still cannot find the others.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_recovery_includes_the_coordinators_that_the_copy_lacks`.
- **Cost.** One more round of status requests for each differing list.
