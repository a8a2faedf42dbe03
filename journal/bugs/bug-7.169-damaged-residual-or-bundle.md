# 7.169 A residual with damaged values, or an incomplete cached bundle, failed every lease

- **Found by:** a tester of clients, a model.
- **Symptom:** NaN bytes in a residual gave `invalid_tensors` in every lease, and a file deleted from a cached bundle gave `ModuleNotFoundError`. Deleting `residuals/` during a lease dropped the control connection.
- **Cause:** Neither file was checked when it was read, and only a successful lease replaces a residual.
- **Fix:** A residual that is not finite is ignored. After a failed lease, the bundle's files are compared with its digest, and the differing ones are fetched again.
- **Test:** `tests/agent/test_damaged_state.py`.

## A changed bundle that failed no lease

- **Symptom:** With four real, sandboxed agents, `+ 1` became `+ 9` in each cached `trainer.py` after version 3. Version 8 had a weight of 48, not 8.
- **Cause:** Only a failed lease started the comparison.
- **Fix:** Each lease starts with it. The same run gave 8, with one more download. The agent remembers each file's SHA-256, because the digest of the whole directory would make an unsandboxed trainer's output files cost a download in every lease.
- **Cost:** For each lease, 1 ms with 11 files and 100 kB, and 0.15 s with 2,000 files and 32 MB. A directory with added files costs one download after each start of the agent. An unsandboxed trainer that rewrites a file of its bundle costs one in each lease.
- **Not covered:** Added files stay, also modules, since they may be an unsandboxed trainer's. A change during a lease is found by the next one. Both need the agent's own access.
- **Tests:** `tests/agent/test_damaged_state.py`. A deleted file now fails no lease. Seven test files cached their code under a placeholder digest, and now use the real one, with the same assertions.
- **Follow-up (a new tester, a model):** On real processes, a sandboxed bundle and one that adds files each served two tasks without an error. One that changes its own files did not ([7.378](bug-7.378-repair-undoes-trainers-writes.md)). The changed tests are as strict.
