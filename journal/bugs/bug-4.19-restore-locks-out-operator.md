# 4.19: a restore locked every operator out

- **Found by** the operations tester, a model.
- **Symptom.** If the backup revoked `operator`, a new cluster's only credential was refused.
- **Cause.** Revocations name users, and every cluster's first user has that name.
- **Fix.** If only the backup revokes the user of `operator/`, the restore gives that profile a new name and key.
  The revocation stays.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_restore_does_not_change_the_operators_access`.
- **Cost.** The audit log then shows that name.
