# 7.224: revocations failed while one coordinator was lost and an added one had not started

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With one of three lost, `cluster add --coordinator` made revocations fail with `unavailable` until the new node ran.
- **Cause.** `access.json` had to be saved by three of the four listed coordinators, though etcd still had three voters.
- **Fix.** Of an even number, the one that etcd has no member for, and that is not rejoining, does not count. A majority of the
  others is half of the list, so it overlaps a restore's majority of the new list and of the previous one. Half of any even list
  was rejected: after a removal, it need not overlap a majority of the previous list.
- **Tests.** `tests/deployment/test_node_change_checks.py`: `test_revocation_succeeds_before_a_lost_coordinators_successor_starts`.
- **Cost.** In that state, each such request waits 0.5 s and then for a read of etcd's members.
- **Follow-up.** On real processes with the leader killed, the revocation succeeded. A restore refused two of four records, and kept it with three.
