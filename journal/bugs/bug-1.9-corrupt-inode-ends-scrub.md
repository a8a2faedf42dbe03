# 1.9: one corrupt inode ended the scrub

- **Found by** the storage tester, a model.
- **Symptom.** With one inode that ext4 answered with `EBADMSG`, no blob of the node was scrubbed, and the status
  showed full redundancy.
- **Cause.** The listing raised at that file's `stat`, and `read` took only `EIO` for damage.
- **Fix.** The listing includes such a file. Every read error except exhausted descriptors or memory makes the copy
  stop counting. A file that cannot be deleted does not keep the others. A name in an inventory no longer makes a
  copy count again, and a repair that fails on one node moves to another.
- **Tests.** `storage/test_replication.py::test_scrub_continues_after_a_file_without_a_readable_inode` and
  `leadership/test_inventories.py::test_listed_file_counts_again_only_after_its_node_has_checked_it`.
- **Cost.** The scrub logs the file on every pass until `fsck` has removed it.
