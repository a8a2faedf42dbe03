# 7.239: a recovery listed a node again that d384105 had removed

- **Found by** the follow-up tester of the operator's fixes, a model, from a lead.
- **Symptom.** After an upgrade, a recovery from a minority used a copy of the cluster directory from before the removal.
  The removed node was listed, and ran.
- **Cause.** That release's removal revoked no serial, so the copy's list had the higher version, and the fix of 7.149 chose it.
- **Fix.** Only a list with a serial replaces the log's, as with a majority (7.215). So that later additions are kept,
  `cluster add` revokes an unused serial if the stored list has none, unless a d384105 coordinator runs. That also removes
  7.215's limit.
- **Limit.** An earlier release's addition that the survivor's log lacks must be repeated, unless the log has no list or the later list has a serial.
- **Tests.** `deployment/test_recovered_nodes.py::test_recovery_from_a_minority_keeps_a_removal_by_the_first_release`,
  `test_node_list_versions.py`, and the case on real processes.
- **Cost.** One serial.
- **Follow-up.** On real processes, after each release's removal and an upgrade, recoveries from a minority kept it and a later addition.
