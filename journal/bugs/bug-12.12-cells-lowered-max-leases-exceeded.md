# 12.12: With cells, a lowered `max_leases` is exceeded

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** With cells, a lowered `max_leases` of 2 runs 6.
- **Cause.** `Job.lease_limit`.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_known_stalls.py::test_lowered_max_leases_limits_the_sum_of_the_cells`, as a strict xfail.
