# 7.201: concurrent replacements of two coordinators ended the quorum

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `cluster replace --workers 2` for two of three coordinators, up to 0.3 s apart, succeeded twice. Both nodes exited.
- **Cause.** The check of the quorum counted a voter whose entry had changed, but which had not yet noticed that.
- **Fix.** A supervisor reports the entry with which it started, and counts only if that is the committed one. `cluster remove`
  has the same check. Comparing its `cluster.toml` failed: on one machine, the command rewrites that file.
- **Tests.** `tests/deployment/test_node_change_checks.py`: `test_replaced_coordinator_that_has_not_exited_is_no_part_of_a_quorum`.
- **Cost.** One round of status requests for each check. `cluster members --json` has the field `spec`.
