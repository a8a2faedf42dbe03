# 8.5: A backup lacks a cell that was added meanwhile

- **Found by** the maintenance tester, a model.
- **Symptom.** The backup succeeded. A directory could not be restored, and a cluster restored from S3 stopped publishing.
- **Cause.** The number of cells was fixed before the root's state was read.
- **Fix.** The command takes another snapshot until it has every cell that the root names. Reading an earlier backup drops a missing cell that never had a site, which the root adds again. Any other missing cell fails `verify` and `restore`.
- **Tests.** `tests/deployment/test_backup_cells.py`, and the `cell` case of `test_backup_that_cannot_be_restored_displaces_no_other`.
- **Cost.** None, unless a cell is being added.
