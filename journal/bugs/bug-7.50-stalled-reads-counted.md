# 7.50: a disk whose reads hung still counted as holding copies

- **Found by** the developer of the inventories, a model, from reading.
- **Symptom.** In a test, the node's inventory reported no problem while its scrub hung.
- **Cause.** Listing a directory reads no blob.
- **Fix.** While a call to the blob store is stalled, the inventory has a `problem`, so the node's copies stop
  counting and are replaced. The scrub supplies the reads.
- **Tests.** `storage/test_stalled_disks.py::test_disk_that_lists_but_does_not_read_reports_a_problem`.
- **Cost.** One file whose read never returns fails the node's whole disk until the worker restarts.
