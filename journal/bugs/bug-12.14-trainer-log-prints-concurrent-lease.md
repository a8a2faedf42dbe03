# 12.14: `trainer-log` prints a concurrent lease of another tenant

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** `trainer-log --task` prints another tenant's lease.
- **Cause.** Processes share one log file.
- **Fix.** None has been tried. It is open.
- **Tests.** `agent/test_concurrent_lease_logs.py::test_log_of_a_failed_lease_omits_a_concurrent_lease`, as a strict xfail.
