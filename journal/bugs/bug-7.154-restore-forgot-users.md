# 7.154: a user who was created after the backup was unknown after a restore

- **Found by** a tester, a model, by reading.
- **Symptom.** The user's certificate worked, but `revocation add` said that the user was never created.
- **Cause.** Users are known from the audit log, which a restore takes from the backup.
- **Fix.** `access.json` lists the users, and a restore stores them in the state. A user whose creation a recovery from
  a minority has lost still needs `--force`, so the message now says only that there is no record.
- **Tests.** `deployment/test_restore_sequences.py::test_user_who_was_created_after_the_backup_is_known`, and a run on
  real processes.
- **Cost.** Each coordinator scans its audit log, of at most 10,000 entries, twice a second.
