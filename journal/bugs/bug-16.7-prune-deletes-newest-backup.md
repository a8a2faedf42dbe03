# 16.7: After a clock correction, `backups prune` deleted the newest backup

- **Found by** the record tester, a model.
- **Symptom.** One backup came from a machine that was 10 minutes ahead. `prune --keep 1` then deleted the next one, and `restore` gave the earlier state.
- **Cause.** Backups are ordered by name, which was the client's wall time.
- **Fix.** A new name is at least 1 ms after every existing one.
- **Tests.** `deployment/test_s3_backup.py::test_backup_follows_one_whose_clock_was_ahead`, which failed before.
- **Cost.** One more listing for each backup.
