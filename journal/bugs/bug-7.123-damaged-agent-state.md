# 7.123 A deleted directory or a damaged residual failed every lease

- **Found by:** the tester of clients, a model.
- **Symptom:** After `trainer-logs/` or `sandboxes/` was deleted, leases failed with `agent_error`. A truncated residual failed each lease of its task.
- **Cause:** The directories were created only at start-up, and only a receipt replaces a residual.
- **Fix:** The directories are created at each use, and an unreadable residual is ignored.
- **Test:** `test_deleted_directory_is_created_again` and `test_truncated_residual_is_ignored` in `tests/agent/test_file_faults.py`.
