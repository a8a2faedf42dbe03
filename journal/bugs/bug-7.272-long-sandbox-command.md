# 7.272 A dataset with a hidden path and long file names failed every bundle lease

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** With 900 DICOM files beside one hidden file, every lease failed with `OSError`: "Argument list too long".
- **Cause:** Each entry is a mount option, and the subreaper received the whole command in one environment variable, which Linux limits to 128 KiB.
- **Fix:** The command is divided among several variables.
- **Test:** `tests/agent/test_sandbox.py::test_dataset_with_a_hidden_file_may_have_long_names`, which failed first.
- **Limit:** Linux's total, usually 2 MiB, allows 1,000 entries with paths of about 1,000 characters.
- **Follow-up tester:** With 900 long names that contain quotes and non-ASCII characters, the trainer saw no hidden path, policy, token or command variable, and could not write. 92ef98a did not have this bug.
