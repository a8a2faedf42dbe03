# 8.6: A prune deletes the only intact backup

- **Found by** the maintenance tester, a model.
- **Symptom.** After a corrupt object was deleted as advised, `prune --keep 1` kept only the backup that lacked it.
- **Cause.** It trusted the manifest's count of missing blobs.
- **Fix.** A backup displaces older ones only once the prune has read all of its objects. A listing would miss a corrupt object of the right size. `backups list` also counts absent objects.
- **Tests.** `test_backup_that_cannot_be_restored_displaces_no_other`.
- **Cost.** A prune that may delete a backup downloads each object of those that it keeps once.
