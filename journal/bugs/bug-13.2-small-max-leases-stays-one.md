# 13.2: A small `max_leases` stays in one cell

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** With cells and a small `max_leases`, one site trains every update, one failing box holds the only lease, and a round waits for `min_sites` beside an idle box.
- **Cause.** `leadership/cells/quotas.py` rotated by `round_seconds` of the clock, and counted failing boxes and sites that the round already had as usable.
- **Fix.** Cells take turns by their deficits in lease-seconds, a box in its backoff is not usable, and a part that stays unused for 1 s moves on. See [the design](../cell-quotas.md).
- **Tests.** `cells/test_cluster_wide_rules.py::test_both_sites_train_a_task_with_one_lease`, `cells/test_lease_limits.py`, and `cells/test_comparison.py`.
- **Cost.** Each handover idles a lease for two commits, and the root logs more quotas.
