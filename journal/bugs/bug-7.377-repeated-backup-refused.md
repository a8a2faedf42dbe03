# 7.377: a backup that had failed before its snapshot could not be repeated

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After an outage or with a wrong profile, `lomara backup DIRECTORY` failed. Its repetition got "is not empty".
- **Cause.** `create_backup` created `blobs/` before it requested the snapshot.
- **Fix.** It creates `blobs/` afterwards. The real run passes. A backup that fails later still needs a new directory.
- **Test.** `tests/deployment/test_backup.py`: `test_backup_that_got_no_snapshot_can_be_repeated_in_its_directory`.
- **Follow-up** (a new tester, a model). On real processes, the repetition succeeded, and a directory with a backup or other files was refused unchanged, also through a link. The fix caused [7.383](bug-7.383-delayed-backup-overwrites-another.md).
