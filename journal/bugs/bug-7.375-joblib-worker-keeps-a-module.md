# 7.375 A lasting `joblib` worker keeps a replaced module

- **Found by:** the follow-up tester of 7.327, a model, on real processes.
- **Symptom:** A trainer used `joblib.Parallel` at import, and only its workers imported a module. Leases ran the old code after that module's replacement (2 of 2 runs, and on 92ef98a). Workers that start in a lease end with it, and ran the new code.
- **Cause:** joblib's `loky` starts workers without `multiprocessing`'s preparation data, so they record no modules. The same holds for a `subprocess`.
- **Rejected on paper:** Patching loky's private functions covers one library. A `sitecustomize` on `PYTHONPATH` would shadow the site's own, in every interpreter that a trainer starts.
- **Fix:** Three fixes had each traced one more kind of worker. This one traces none: if any process that the import started is still running, every module on `sys.path` counts as imported. Installed packages are represented by their `site-packages` directory, which an installer changes. A trainer without such a process pays nothing.
- **Limit:** An edit in place of a file inside `site-packages`, or of one on a path that only the subprocess has, is not seen unless a traced process imported it.
- **Test:** The `joblib` and `subprocess` cases of `test_replaced_module_outside_sys_modules_is_reloaded` in `tests/agent/test_process_reuse.py`.
