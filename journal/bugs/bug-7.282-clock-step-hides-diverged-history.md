# 7.282: after a clock step, a restore still undid the revocations of 7.268

- **Found by** the follow-up tester of 7.268, a model, on real processes with libfaketime.
- **Symptom.** With the nodes' clocks set back by 30 minutes, the steps of 7.268 gave the revoked user access again. In a unit
  test, a record from before a backup and a clock step brought back a deleted token.
- **Cause.** The fix of 7.268 compared the wall times of the record and the backup.
- **Fix.** No wall time is compared. If this release took the backup, a record with a lower epoch and a later cluster time has
  diverged, and with an earlier time the restore is refused, as before. If an earlier release took it after a restore or a
  recovery, any record of this release that it outranks counts as diverged, and a token must be valid in both.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_clock_step_does_not_hide_a_history_with_lower_epochs` and
  `test_record_from_before_a_backup_and_a_clock_step_restores_no_token`.
- **Cost.** In the second case, tokens that followed the backup are deleted. If that backup is from an unfinished rolling upgrade,
  a stopped coordinator's earlier revocations, pauses and hours may return.
- **Follow-up.** A new tester, a model, restored a backup of d384105, 92ef98a and this release twice on real processes, each with and without an earlier restore. Later revocations, resumes, pauses and tokens were kept. As documented, a user whom the backup revokes was revoked again.
