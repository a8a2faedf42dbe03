# 1.18: a transient read error deleted an intact copy

- **Found by** the recovery tester, a model.
- **Symptom.** `EIO` for 20 s on all aggregators, or once on the last holder, destroyed confirmed models.
- **Cause.** `_read_copy` deleted the file, so that the next inventory would not count it again.
- **Fix.** A failed read deletes nothing. It reports `CopyLost`, and an inventory can only remove copies. For a listed
  file that is not a copy, the leader sends `CopyBlob` to its node, which checks the file against the committed digest
  and otherwise replaces it atomically. That is repeated while the blob lacks copies, also without any other source.
- **Rejected.** Renaming the file or writing a marker fails on the disks that need it, and a set in memory is shared
  neither among a node's workers nor across a restart.
- **Tests.** `storage/test_replication.py::test_last_copy_survives_a_transient_read_error` and
  `leadership/test_inventories.py::test_listed_file_counts_again_only_after_its_node_has_checked_it`.
- **Cost.** A file that the state does not know is read once before it counts. A damaged file keeps its space until
  it is replaced or its blob is deleted.
