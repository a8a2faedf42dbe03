# 16.88 `cluster recover` ignored the node list of a survivor that answered late

- **Found by:** a tester of the fixes, a model, by reading, and then with real supervisors and etcd members. The fix of [16.86](bug-16.86-recovery-omits-busy-survivor.md) was incomplete.
- **Symptom:** The recovered log kept a node list without a revoked serial. That needs an outdated cluster directory, logs from before the revocation, and a survivor whose `cluster.toml` has it but which misses the first probe. The test edits that file; no run used `cluster remove`.
- **Cause:** A later probe's list was adopted only if its coordinators differed.
- **Fix:** Any list with a higher version is adopted.
- **Test:** `deployment/test_outdated_directory.py::test_recovery_adopts_the_later_list_of_a_survivor_that_starts_late`.
- **Cost:** None.
