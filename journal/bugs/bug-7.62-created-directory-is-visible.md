# 7.62 A hidden directory created during a lease is visible in a large dataset

- **Found by:** the tester of the agent's fixes, a model. `92ef98a` has it too.
- **Symptom:** In a dataset of 1,100 files, a bundle read a hidden directory that the site created during the lease, and
  its content was published (54001 for 1).
- **Cause:** The fix of 3.2 masks a missing name with an empty directory in an overlay, and overlayfs merges directories
  of one name.
- **Fix:** An empty read-only tmpfs covers each such name.
- **Test:** `tests/agent/test_sandbox.py::test_directory_created_in_a_large_dataset_stays_hidden`, which failed before
  the fix.
- **Cost:** One mount for each masked name.
