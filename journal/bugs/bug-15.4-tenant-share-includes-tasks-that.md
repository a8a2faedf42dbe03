# 15.4: A tenant's share includes tasks that ended long ago

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Let tasks finish, wait 10 minutes, and run one that gets 22%.
- **Expected.** 22% for the tenant.
- **Symptom.** "Full share", and 1.82 in `lomara tenants`. Ended tasks keep their last window.
- **Cause.** The scheduler samples only running jobs' ledgers, so an ended job's last seconds never left the window. Sampling them too would change which leases it revokes.
- **Fix.** A task that has not been running for a whole window reports no window.
- **Tests.** `api/test_listed_health.py::test_tenant_share_omits_a_task_that_ended_before_the_window`. The first was a strict xfail.
- **Cost.** None.
