# 2.8: a change missed uploaded updates

- **Found by** the tasks tester and the sites tester, each, a model.
- **Symptom.** A change from version N succeeded, and N had updates made on N - 1 with the previous `config`
  and bounds.
- **Cause.** The change revoked only leases that held capacity. An update that a worker or a gateway holds has
  released it.
- **Fix.** `core/tasks/changes.py:_revoke_latest_leases` revokes every lease on the latest version, and refuses its
  later evaluation too.
- **Tests.** In `tests/core/test_lease_states.py`: `test_action_against_lease_state`.
- **Cost.** Those uploads, which have no receipt, are discarded and trained again.
