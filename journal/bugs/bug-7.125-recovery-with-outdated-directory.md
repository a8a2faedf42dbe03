# 7.125: a recovery from an outdated cluster directory lost a surviving majority's writes

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** With a copy of the cluster directory from before a growth to five coordinators, `cluster recover` saw one
  lagging survivor of three, and made its log the cluster's. A confirmed task and a revocation were lost.
  `cluster members` exited with 0 while an added coordinator was down.
- **Cause.** Both commands took the coordinators only from the directory's `cluster.toml`.
- **Fix.** They follow the latest node list that any supervisor reports. A supervisor without a quorum also announces its list
  to those with an earlier one, which report it to these commands for 60 s. Cold starts ignore announcements, so a node that
  a restore has left out cannot block the others.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_recovery_includes_the_coordinators_that_the_copy_lacks` and
  `test_recovery_finds_coordinators_that_no_listed_one_knows`.
- **Cost.** One more round of status requests for each differing list.
