# 1.7: a running node's lost disk still counted

- **Found by** the storage and recovery testers, both models.
- **Symptom.** After a running aggregator's data directory vanished, `lomara status` stayed clean and nothing was
  repaired. One more lost disk destroyed versions, and `cluster remove` released the only copy.
- **Cause.** `report_inventory` raised, and the leader took silence for "no change".
- **Fix.** `leadership/inventories.py` counts a node's copies only while it answers. After 5 s without an answer they
  stop counting and the node has a `problem`; after 20 s they are replaced. A missing directory is reported as an empty
  inventory with a problem, and the node's first worker looks for that twice a second. A drain discards every
  confirmation, so it ends only on listings that are newer than the command.
- **Rejected.** Creating the directory again would write under the mount point of a missing disk. Reporting every
  listing error as an empty disk would make all of a node's blobs unreadable after one `EMFILE`.
- **Tests.** `leadership/test_inventories.py`, `deployment/test_lost_copies.py` and
  `storage/test_replication.py::test_lost_directory_is_reported_with_and_without_a_request`.
- **Cost.** A drain waits for one inventory of each node. Files deleted from a directory that stays in place are still
  noticed only by the next inventory, within 30 s.
