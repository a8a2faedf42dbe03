# K10 Updates divided among a site's workers waited 600 s

- **Found by:** the developers' seeded runs.
- **Symptom:** Each worker held fewer than k updates, which kept their boxes from further leases.
- **Cause:** Routing spread a job by load, and counted only running leases.
- **Fix:** A lease joins the worker with most of the version's open leases until that has 4k. If a fallback divides them anyway, a worker drops an awaited update without partners at its lease's deadline, and the box trains again.
- **Test:** `tests/leadership/test_pools.py:test_lease_joins_the_updates_that_are_too_few_for_min_sum_size`, `tests/gateway/test_rules.py:test_awaited_update_without_partners_is_stranded_at_its_deadline`.
- **Cost:** A small site's job uses one worker, whatever its load.
