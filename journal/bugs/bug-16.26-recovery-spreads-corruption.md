# 16.26: A recovery from a majority spread one survivor's corruption

- **Found by** a tester of the fixes, a model.
- **Symptom.** One of two survivors had a flipped bit in its etcd database. `cluster recover` succeeded, the other survivor discarded its intact log, and no coordinator could lead again. 0.5.0 lost nothing in that case.
- **Cause.** The fix of [8.2](bug-8.2-recovery-reuses-lease-ids.md) rebuilds the cluster from one disk, and copied its values without checking them.
- **Fix.** If a value fails its checksum, the rebuilding node downloads the other survivors' logs, and takes the intact value of that key with the same checksum or payload. It stops if it cannot read such a log.
  Choosing another survivor instead would lose the entries that only the highest log has. A flip in a key is not repaired, and the rebuilding node needs this release.
- **Tests.** `test_forced_recovery_of_a_majority_replaces_corrupt_values`, which failed before.
- **Cost.** One checksum of each value for each other survivor, and a download only after a corruption.
