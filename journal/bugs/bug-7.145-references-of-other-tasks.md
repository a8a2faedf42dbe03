# 7.145 A gateway received the norms of tasks that its site never trained

- **Found by:** a tester, a model, from reading. No release has it.
- **Symptom:** A gateway with `min_sum_size` received every running task's largest norms, sample counts, model norm and bounds, also of tenants that its site excludes.
- **Cause:** The leader removed other sites' names from the outlier references, but did not select the tasks.
- **Fix:** A site receives a task's reference once it has had a lease of it. That first lease triggers a broadcast at once, so no update precedes its reference.
- **Test:** `tests/gateway/test_pooled_verdicts.py::test_site_receives_references_from_its_first_lease_of_the_task`, which failed first. The test of the references' names now grants a lease at each site.
- **Remaining:** A site that trains a task still receives other sites' unnamed norms of it, which its verdicts need.
