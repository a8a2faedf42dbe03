# 7.378 A bundle's repair undid an unsandboxed trainer's writes

- **Found by:** the follow-up tester of [7.169](bug-7.169-damaged-residual-or-bundle.md), a model, on real processes. No release has it.
- **Symptom:** With `sandbox = false`, a trainer replaced a data file of its bundle at import, and read it in `train`. Version 4 had a weight of 28, not 4, without an error. Another, with an open SQLite file of its bundle, failed leases with `OperationalError` (2 of 2 runs, and neither on 92ef98a nor if it only added files).
- **Cause:** Each lease restored every changed file, while the trainer's process lived on.
- **Fix:** Without a sandbox, only missing files, modules and `bundle.toml` are restored. The real rerun gave 4, without errors or further downloads.
- **Cost:** As in 92ef98a, a damaged data file of an unsandboxed bundle stays, because it cannot be told from a trainer's write. A trainer that rewrites a module of its bundle, or deletes a file of it, still has that undone.
- **Test:** `test_unsandboxed_trainer_keeps_its_changes_to_a_data_file` in `tests/agent/test_damaged_state.py`, which failed first.
- **Follow-up (a new tester, a model):** In one real run, a sandboxed and an unsandboxed bundle that 92ef98a had cached gave the right values through a rolling upgrade, the agents' upgrade, kill and downgrade, and damage to the cache. They had non-ASCII and 255-byte names and empty files. The unsandboxed one made a file executable, and added links and a FIFO. Only it was downloaded again after a plain restart.
