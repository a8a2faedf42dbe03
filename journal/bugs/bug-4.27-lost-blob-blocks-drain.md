# 4.27: a blob without any copy blocked every drain

This file covers the drain. The task's deletion and status are a separate fix.

- **Found by** the recovery tester, a model.
- **Symptom.** After a forced recovery lost one sum, every `cluster drain` and `cluster remove` timed out.
- **Cause.** A drain waited for a count that included blobs which nothing can repair.
- **Fix.** The status counts the blobs that no live node can read, also those whose holders are down, and for each
  node those of which its disk may hold a copy. A drain waits only for the others. If the node may hold a last copy,
  the drain is refused after 30 s, and `cluster remove --accept-data-loss` overrides that.
- **Tests.** `deployment/test_lost_copies.py` and
  `leadership/test_inventories.py::test_blob_without_any_file_is_no_nodes_last_copy`.
- **Cost.** Two fields in the status, and one option.
- **Without the fix.** The first test's drain times out if it waits for unreadable blobs, and the second test fails if
  they are not counted.
