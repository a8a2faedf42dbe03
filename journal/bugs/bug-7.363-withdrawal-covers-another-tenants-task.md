# 7.363 A withdrawal covers another tenant's merged task of that name

- **Found by:** a model, from reading. A follow-up tester, a model, showed it on real processes.
- **Symptom:** A site withdrew from a tenant's task, which was then deleted. A second tenant reused the name, and merged with another task of the first. The site's box did not train that job (2 of 2 runs). It did without the withdrawal, and after a split.
- **Cause:** `is_withdrawn` pairs each of a job's tenants with each of its task names.
- **Fix:** In format 3, `Job.tenants` has one item per task, and the upgrade completes stored jobs. A running lease is judged by the records of its own tasks, which outlast a split and a deletion. Logs of earlier formats replay by the earlier rule.
- **Tests:** `test_withdrawal_spares_a_merged_task_of_another_tenant_with_that_name` and the three tests after it in `tests/core/test_merged_site_rules.py`.
- **Follow-up:** Another tester, a model, found no bug on real processes (one run of each case, two of the evaluation). A withdrawal stopped the running lease of a job of three tasks and two tenants, also after a split, a reordering, a member's pause or cancellation, a name's reuse, and during an evaluation. It outlasted a failover and a rolling upgrade from `92ef98a`, after which the other tenant's task of a withdrawn name trained. The command sequences passed with 300 seeds. From reading: in a format 2 job whose tasks all have different tenants, a logged grant is checked by the new rule, which admits every grant that the earlier rule admitted.
