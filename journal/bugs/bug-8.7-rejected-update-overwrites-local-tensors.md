# 8.7: A rejected update replaced the box's local tensors

- **Found by** the followups tester, a model.
- **Symptom.** After a rejected update, the unchanged published version evaluated at 10¹⁶ instead of 0.176.
- **Cause.** The agent stored the tensors before the upload.
- **Fix.** They wait in the lease's directory, and the receipt moves them, also in a restarted agent. A later lease of the task waits for that answer. From cluster version 5, no such lease is queued behind its own task's.
- **Tests.** `learning/test_local_tensors.py::test_rejected_update_leaves_the_boxs_values_as_they_were`, which failed before, and `agent/test_local_tensor_files.py::test_values_advance_only_with_a_receipt`.
- **Its script** passed in one run and could not decide in another. Both boxes now repeat the same step, so as a majority they can raise the limit and publish a version first. The first test sets `max_update_norm` instead.
- **Cost.** One more fsync for the lease's record, and no queued grants within such a task. Earlier agents keep the bug.
