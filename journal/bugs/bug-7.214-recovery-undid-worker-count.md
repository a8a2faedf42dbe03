# 7.214: a recovery from a minority undid a change of workers or ports

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** The survivor had been down during `cluster replace node3 --workers 2`. After the recovery node3 exited.
- **Cause.** Only removals and additions raised the node list's version, so the survivor's list won the tie.
- **Fix.** A change of a node's entry revokes an unused serial, as in 7.152. A counter would be a key that 92ef98a
  refuses during an upgrade.
- **Tests.** `deployment/test_recovered_nodes.py::test_recovery_from_a_minority_keeps_a_changed_worker_count`, and the
  case on real processes.
- **Cost.** One serial for each such change. A d384105 node cannot read the list afterwards (7.235). A
  restore refuses a directory that lacks the change.
- **Follow-up.** On real processes, after an upgrade from each release, a survivor that had missed an addition and the change got both.
