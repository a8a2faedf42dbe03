# 7.325: after a downgrade, a restore refused current access records (open)

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After a restore by this release, a restore by 92ef98a and a second upgrade, `lomara restore` called every current `access.json` outdated. With `--accept-lost-revocations` it kept all revocations in that run.
- **Cause.** The earlier release continues from the backup's epoch, which is below that in `authority/last-restore.json`.
- **Failed attempts.** The first accepted the records of any history that the last restore had not merged. The second also required their wall time to follow that restore.
  Both passed the expected failure, and both accepted outdated copies that lack a confirmed revocation, the second with the nodes' clock an hour ahead:
  `test_records_of_an_unmerged_history_before_the_last_restore_are_refused`.
- **No rule on the present files can work.** Let this release's restore start history N, and an earlier release's restore start history E, from the same backup and records.
  If N precedes E, then E's records are current. If E precedes N, and N revokes a user, copies of E's records must be refused. The backup, `last-restore.json` and those
  records are the same in both orders except for wall times, which a clock step or offset can make equal too. The earlier release overwrites `access.json`, and writes
  nothing else that survives the deletion of `data/`.
- **Rejected by reasoning.** A further file on each coordinator could name the highest history that it has run. It is absent if the machines were replaced or N never started,
  and positions would no longer order the histories, on which every merge of rules relies.
- **Remedy.** The upgrade steps say to delete that file when going back, with which the real run passes.
- **Test.** `tests/deployment/test_restore_sequences.py`: `test_restore_accepts_current_records_after_a_downgrade`, a strict xfail unless the file is deleted.
