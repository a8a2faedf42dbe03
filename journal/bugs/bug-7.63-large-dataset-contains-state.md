# 7.63 A large dataset that contains the agent's state fails every bundle lease

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** With `path = "."`, the default state directory and 1,100 files, every bundle lease failed with
  `trainer_exited`.
- **Cause:** The fix of 3.2 kept the overlay's mask in the state directory, and layers may not overlap.
- **Fix:** In that case the mask is in a private temporary directory.
- **Test:** `tests/agent/test_sandbox.py::test_large_dataset_may_contain_the_agent_state`, which failed before the fix.
- **Cost:** A killed agent leaves a few empty directories behind. Such a dataset still needs bubblewrap 0.11.
