# 7.215: a recovery from a majority with a rolled-back disk undid node changes

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** One survivor had missed an addition and a removal, and the other's disk predated them. After the recovery
  the removed node ran again and the added one exited, although the cluster directory had both changes.
- **Cause.** The fix of 7.149 covered only a sole voter's new log.
- **Fix.** The command commits the latest list once there is a quorum. A node waits 15 s before it applies a list with a
  lower version than its own, so it does not exit meanwhile.
- **Limit.** If the log has a list and the later one has no revoked serial, the log's stays: the directory might
  instead predate a removal by d384105, which lowered the version. The `add` must then be repeated. That loss is one that
  a rolled-back disk permits. Since 7.239 it concerns only an earlier release's additions.
- **Tests.** `deployment/test_recovered_nodes.py`: `test_recovery_from_a_majority_keeps_the_latest_node_list` and
  `test_node_applies_an_earlier_list_only_after_a_delay`. Also the case on real processes.
- **Cost.** One more read of the membership for each recovery.
- **Follow-up.** On real processes, a majority with an old disk kept a removal and an addition, and the added node did not exit.
