# 7.169 A residual with damaged values, or an incomplete cached bundle, failed every lease

- **Found by:** a tester of clients, a model.
- **Symptom:** NaN bytes in a residual gave `invalid_tensors` in every lease, and a file deleted from a cached bundle gave `ModuleNotFoundError`. Deleting `residuals/` during a lease dropped the control connection.
- **Cause:** Neither file was checked when it was read, and only a successful lease replaces a residual.
- **Fix:** A residual that is not finite is ignored. After a failed lease, the bundle's files are compared with its digest, and the differing ones are fetched again.
- **Test:** `tests/agent/test_damaged_state.py`.
- **Limit:** A change to a cached bundle that fails no lease is not detected.
- **Expected failure:** `agent/test_damaged_state.py::test_changed_bundle_is_repaired_before_a_new_process_runs_it`.
