# 12.12: With cells, a lowered `max_leases` is exceeded

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** With cells, a lowered `max_leases` of 2 runs 6.
- **Cause.** `Job.lease_limit` capped each cell's old part at the new limit, so three cells could each run all of it.
- **Fix.** A lowered limit sets every part to 0 in the command that applies it. The root divides it again from the reports of that revision. Scaling the parts would not do: a cell without leases could grant while another still ran too many.
- **Tests.** `cells/test_cluster_wide_rules.py::test_lowered_max_leases_limits_the_sum_of_the_cells`, and `cells/test_comparison.py`.
- **Cost.** No grant for one round trip after the change. It waits for cluster version 5.
