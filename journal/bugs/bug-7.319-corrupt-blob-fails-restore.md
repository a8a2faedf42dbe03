# 7.319: one corrupt blob failed a whole restore

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** One flipped bit failed the restore midway, also with `--accept-missing-blobs`. The error named no task or remedy, and the partial data had to be deleted.
- **Cause.** Only an absent file counted as missing.
- **Fix.** The option also covers a corrupt blob. Without it, the restore deletes the blobs that it wrote, and names the task and the option. A read error still fails the restore, because that file may be intact.
- **Test.** `tests/deployment/test_backup.py`: `test_corrupt_blob_can_be_accepted_as_missing`.
