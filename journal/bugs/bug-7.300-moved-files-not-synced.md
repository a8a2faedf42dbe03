# 7.300 A smaller `worker_count` moved a gateway's files without an fsync

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed the missing calls. No power loss was run.
- **Symptom:** None was observed. A file system that does not order directory changes could restore a moved pool after its mean had left.
- **Cause:** `_reassign_held_updates` fsynced neither directory.
- **Fix:** It fsyncs the destination, and then the source.
- **Test:** `test_files_of_a_removed_worker_are_moved_durably` in `tests/gateway/test_power_loss.py`, which failed first.
- **Real follow-up (a new tester, a model):** A system call trace shows both fsyncs before each removal, and the moved updates and evaluations counted once. No power loss was run.
