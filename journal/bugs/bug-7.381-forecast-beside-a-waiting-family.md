# 7.381 The forecast of a submission counted a waiting family

**Finder.** The follow-up tester of 7.365, a model.

**How it showed.** On a real cluster, a tenant had a task that waited for `merge_size`. The reply to its next submission gave
15 entitled slots, and the task then had 30.

**Cause.** 7.365 changed the planner, but `forecast_outlook` lists the tasks' maximums itself. This was never released.

**Fix.** The forecast gives a waiting job nothing, unless the submitted task is of its family. The real case gives 30 and 30.
No schedule depends on the forecast.

**Test.** `tests/scheduling/test_family_shares.py::test_forecast_counts_a_waiting_member_only_for_its_own_family`.

**Follow-up.** Another tester, a model, used four real boxes. The forecast matched the entitlement for a task beside a waiting family,
and for the member that completed it. A member that still waits gets the forecast of its started family, and no entitlement until then.
