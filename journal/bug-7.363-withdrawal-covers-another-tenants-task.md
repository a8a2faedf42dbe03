# 7.363 A withdrawal covers another tenant's merged task of that name (open)

- **Found by:** a model, from reading. A follow-up tester, a model, showed it on real processes.
- **Symptom:** A site withdrew from a tenant's task, which was then deleted. A second tenant reused the name, and merged with another task of the first. The site's box did not train that job (2 of 2 runs). It did without the withdrawal, and after a split.
- **Cause:** `is_withdrawn` pairs each of a job's tenants with each of its task names.
- **Not fixed:** No fix was built. `Job.tenants` omits repetitions, so every eligibility check needs another argument. The error never admits a forbidden task.
- **Test:** `test_withdrawal_spares_a_merged_task_of_another_tenant_with_that_name` in `tests/core/test_merged_site_rules.py`, whose second case is an expected failure.
