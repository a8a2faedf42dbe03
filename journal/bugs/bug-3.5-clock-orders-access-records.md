# 3.5: a clock step made a restore drop site rules

- **Found by** the operations tester, a model.
- **Symptom.** After the leader's clock was set back, a restore lost a withdrawal and a pause.
- **Cause.** Records and backups were ordered by wall-clock time.
- **Fix.** They are ordered by epoch and cluster time. A restore or a recovery from a minority starts at an epoch
  above every earlier one, derived from its history number. Records of 92ef98a have only a wall-clock time; if the
  latest precedes the backup, its restrictions are kept all the same.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_clock_step_does_not_order_the_records`;
  `tests/compatibility/test_stored_backup.py`.
- **Cost.** The epoch has 16 digits after a restore. `access.json` gains fields, which 92ef98a ignores.
