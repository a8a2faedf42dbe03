# 7.327 A replaced module outside `sys.modules` never ran

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** After a module's replacement, leases ran the old code if the trainer had loaded it with `spec_from_file_location`, or if only a worker of its lasting `multiprocessing.Pool` had imported it (2 of 2 runs).
- **Cause:** The process reported only the files in its own `sys.modules`.
- **Fix:** `SourceFileLoader.get_code` appends each path and signature to a memory file that forks inherit.
- **Test:** `test_replaced_module_outside_sys_modules_is_reloaded` in `tests/agent/test_process_reuse.py`.
- **Real run:** Both replaced modules run in the next lease.
- **Spawned workers:** `spawn` and `forkserver` workers inherit no descriptor. Unpickling their preparation data opens the memory file through `/proc`, and records the modules that a fork server preloaded. A worker that cannot do so starts without a recorder. In a real run, the lease after the replacement ran the new module.
- **Not covered:** Programs that a trainer starts without `multiprocessing`, such as with `subprocess`, record nothing.
- **Follow-up, by a model that did not write the fix:** Eleven trainers ran on real boxes, both installed and as sandboxed bundles: `DataLoader` workers of each start method, pools, a manager, `concurrent.futures`, nested workers and `joblib`. All trained. All ran a replaced module in the next lease, except lasting `joblib` workers (7.375). Cached bytecode could still hide a replacement (7.374).
