# 13.1: A held-out site in another cell never evaluates

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A held-out site in another cell never evaluates, if its boxes are busy or the task has `max_leases`.
- **Cause.** Entitlements and quotas count only the training supply.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_known_stalls.py::test_site_that_only_evaluates_gets_a_lease_of_a_task_with_max_leases`, as a strict xfail.
