# 7.153: one lost blob failed every backup

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After a recovery had lost the models of some tasks, `lomara backup` failed after five minutes, saved no
  tenant's tasks, and named only a blob ID.
- **Cause.** The first failed download ended each attempt, and the snapshot was never written.
- **Fix.** A blob counts as unreadable if it fails for two snapshots while the cluster has a leader. The backup saves
  everything else, names the tasks and bundles, and exits with status 1. A restore compares the snapshot with the files,
  names the same, and needs `--accept-missing-blobs`. The format is unchanged.
- **Tests.** `deployment/test_backup.py::test_backup_saves_the_other_tasks_and_names_the_one_with_a_lost_blob`. On real
  processes, with 8 of 12 blobs lost, the backup took 63 s and was restored.
- **Cost.** A backup waited about one minute for a blob's nodes, instead of five, which was 7.213.
