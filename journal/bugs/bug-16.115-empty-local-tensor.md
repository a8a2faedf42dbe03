# 16.115 A task whose only local tensors were empty stalled at version 1

- **Found by:** the client tester, a model, in random tasks on real processes.
- **Symptom:** After a box's first receipt, its leases failed with `local_tensors_mismatch`.
- **Cause:** A tensor of shape [0] was taken for a placeholder and not saved, and a file without tensors is refused.
- **Fix:** It is saved if the model's tensor has that shape. The script now finishes.
- **Test:** `agent/test_local_tensor_files.py::test_empty_local_tensor_is_saved_and_loaded`.
- **Cost:** None.
