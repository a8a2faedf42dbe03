# 7.374 A spawned worker's bytecode hid a replaced module

- **Found by:** the follow-up tester of 7.327, a model, on real processes.
- **Symptom:** A module was replaced by one of equal size and modification time, and the next lease ran the old code. With `PYTHONDONTWRITEBYTECODE=1`, which the test environment sets, it ran the new code.
- **Cause:** A spawned worker does not inherit `sys.dont_write_bytecode`, and Python validates bytecode by size and modification second.
- **Fix:** A spawned worker caches only the standard library and installed packages. Caching nothing would make each new `DataLoader` worker compile PyTorch where it was installed without bytecode.
- **Real run:** A pool and a `DataLoader` both ran the new code.
- **Not covered:** Bytecode that another program, or a fork server's preload, has written.
- **Test:** `test_spawned_worker_caches_no_bytecode_of_the_trainer` in `tests/agent/test_process_reuse.py`.
- **Follow-up:** A new tester, a model, repeated the replacement with a lasting pool, a nested pool and one created in each lease. All three ran the new code.
