# 16.44 A copy that was written after its deletion stayed for five minutes

- **Found by:** CI, in `test_disk_usage_follows_the_retention_policy_over_hundreds_of_rounds`.
- **Symptom:** After 200 short rounds, nodes kept sums and manifests that nothing referenced. Pausing the servers did not reproduce it. Delaying every 23rd fsync by 0.7 s left five such files.
- **Cause:** A spare copy overtakes a slow one, or a held sum is published while it is being stored. The blob's deletion then precedes the slow write's rename. An inventory deleted only files older than the horizon of 300 s.
- **Fix:** An inventory also deletes the files of blobs with a tombstone, so they stay for at most 30 s.
- **Test:** `tests/leadership/test_inventories.py::test_inventory_deletes_a_file_that_was_written_after_its_deletion`.
- **Cost:** None. A blob that was never reported, such as the result of a mispredicted round, still waits for the horizon.
