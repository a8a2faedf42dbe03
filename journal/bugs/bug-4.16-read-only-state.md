# 4.16 A read-only directory in a trainer's state stopped every start

- **Found by:** the agent tester, a model.
- **Symptom:** After a resubmission, an agent without root exited at each start.
- **Cause:** `shutil.rmtree` cannot empty a directory of mode 0555, and its error was fatal.
- **Fix:** `runtime/files.py:delete_directory` restores the owner's access first, follows no link,
  and logs what it cannot delete. The agent deletes every tree with it.
- **Test:** `tests/agent/test_storage.py`: `test_read_only_directories_are_deleted_without_root`.
- **Cost:** A deletion walks the tree twice.
