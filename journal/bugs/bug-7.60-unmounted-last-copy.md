# 7.60: a removal released an unmounted disk with the last copy

- **Found by** the tester of the recovery and restore fixes, a model. No release had it.
- **Symptom.** With one holder lost and the other's directory missing, `cluster remove` of the second succeeded
  without `--accept-data-loss`.
- **Cause.** A missing directory drops the node's copies (1.7), and a drain ignores unavailable blobs that the node
  is not known to hold (4.27).
- **Fix.** An aggregator without a current inventory may hold every unavailable blob. That needs no memory of the
  dropped copies, so it survives a failover.
- **Tests.** `tests/deployment/test_lost_copies.py`, which had required that drain to succeed. It now requires the
  refusal.
- **Cost.** While any blob is unavailable, removing any aggregator that is down needs `--accept-data-loss`.

## A node that starts on an empty mount point

- **Cause.** It lists an empty disk, as a node with a new one does, so its copies were dropped and forgotten.
- **Fix.** From format 3 on, each blob records the nodes whose copy was dropped. They may hold it while it is unavailable.
  A restore clears the record. A marker in the node directory was rejected: it misses an old image of the disk.
- **Tests.** `deployment/test_empty_mount_point.py`, and
  `leadership/test_inventories.py::test_blob_without_any_file_may_be_only_on_its_former_holders_disks`. Both failed first. The
  second replaces one that required the opposite, as `test_lost_copies.py` did. On real processes, the removal was refused after a
  restart of all coordinators, and succeeded without a loss once the disk was back.
- **Cost.** While a blob is lost, the removal of its former holders needs `--accept-data-loss`, even with
  a new disk. Other nodes are unaffected. A copy that was dropped before the upgrade is not recorded.
- **Follow-up.** The fix also refused the drain of a former holder, which undid 4.27: see 7.270. On real processes, the record
  survived restarts of all coordinators after an upgrade from 92ef98a. It adds a name per blob and former holder to a snapshot, once.
