# 15.4: A tenant's share includes tasks that ended long ago

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Let tasks finish, wait 10 minutes, and run one that gets 22%.
- **Expected.** 22% for the tenant.
- **Symptom.** "Full share", and 1.82 in `lomara tenants`. Ended tasks keep their last window.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_listed_health.py::test_tenant_share_omits_a_task_that_ended_before_the_window`, as a strict xfail.
