# 7.325: after a downgrade, a restore refused current access records (open)

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After a restore by this release, a restore by 92ef98a and a second upgrade, `lomara restore` called every current `access.json` outdated. With `--accept-lost-revocations` it kept all revocations in that run.
- **Cause.** The earlier release continues from the backup's epoch, which is below that in `authority/last-restore.json`.
- **Fix.** None, and none was tried: by position, these records look like outdated copies, which must be refused. The upgrade steps say to delete that file when going back, with which the real run passes.
- **Test.** `tests/deployment/test_restore_sequences.py`: `test_restore_accepts_current_records_after_a_downgrade`, a strict xfail unless the file is deleted.
