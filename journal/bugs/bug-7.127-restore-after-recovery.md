# 7.127: a restore after a recovery from a minority undid later site rules

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After a backup, a site resumed, cleared its hours and approved a bundle. A recovery kept all three, and the
  following restore undid them.
- **Cause.** The restore took the backup and the recovered history for concurrent ones, and combined their restrictions.
- **Fix.** The state and `access.json` record the position from which each recovery continued. A backup or a record
  before such a position is superseded. An earlier release's recovery recorded none, so there the restrictions still combine.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_restore_after_a_recovery_keeps_later_site_rules` and
  `test_backup_keeps_a_pause_that_a_recovery_lost`.
- **Expected failure.** `test_restore_after_an_earlier_releases_recovery_keeps_later_site_rules`. Without the position, a pause
  that was lifted looks like one that the recovery lost, and keeping it is the safe error.
- **Cost.** None.
