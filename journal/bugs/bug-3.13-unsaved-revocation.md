# 3.13: a confirmed revocation was missing from a majority's records (also K12)

- **Found by** the design review and the recovery tester, a model.
- **Symptom.** With two full disks a revocation succeeded, and a restore undid it. A restarted coordinator also
  erased a saved revocation.
- **Cause.** A failed replication was only logged. A replica wrote its state while it replayed the log, and the
  leader wrote uncommitted state.
- **Fix.** The request fails with `unavailable` until a majority has saved the record, also when it is repeated or
  changes nothing. A slow replication continues and confirms the next attempt. Only committed state is written, by
  a replica only once it has reached the head of the log. After a restart, a late update cannot replace a newer
  file.
- **Tests.** `tests/api/test_access_record.py`. `tests/deployment/test_revoked_access.py` no longer waits for every
  `access.json`.
- **Cost.** One more commit for each such request. They fail, although in force, while a majority cannot write its
  node directory. A backup still succeeds then.
