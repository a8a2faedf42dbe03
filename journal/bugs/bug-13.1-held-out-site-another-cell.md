# 13.1: A held-out site in another cell never evaluates

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A held-out site in another cell never evaluates, if its boxes are busy or the task has `max_leases`.
- **Cause.** Entitlements and quotas counted only the training supply.
- **Fix.** Cells report their waiting and running evaluations. Those come first in `max_leases`, and their mean is a floor of the cell's entitlement. See [the design](../cell-quotas.md).
- **Tests.** `cells/test_cluster_wide_rules.py::test_site_that_only_evaluates_gets_a_lease_of_a_task_with_max_leases`, and `cells/test_comparison.py`.
- **Cost.** The training cells give up the slots for which evaluations wait, up to half of the entitlement.
