# 3.4: a second restore undid revocations

- **Found by** the operations tester, a model.
- **Symptom.** After a restore, a revocation and the loss of the machines, a second restore succeeded and
  readmitted the user.
- **Cause.** The copies of `access.json` from the first restore counted as a majority. A cluster whose authority
  was newer than the backup needed no records, even after it had run.
- **Fix.** Records name their cluster and epoch, and a backup's audit entry names its cluster. Only records of the
  cluster's latest known history count, and not if all of them precede the backup. A cluster is new only until its
  first restore.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_second_restore_needs_current_records`,
  `test_records_that_were_copied_before_the_backup_do_not_count`.
- **Cost.** Repeating a restore whose nodes never started needs `--accept-lost-revocations`: the cluster directory
  cannot tell that from lost machines. It also cannot tell that a copy made after the backup, while the cluster
  ran, is outdated, or that a cluster without any restore or record has run.
