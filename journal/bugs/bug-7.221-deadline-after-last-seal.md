# 7.221 A delay that ended early left deadlines after the last seal

- **Found by:** a developer, a model, in seed 36 of the workloads of [5.7](bug-5.7-plain-workloads.md).
- **How it showed:** one seal revoked seven leases that were running to plan, and their task got 0.851, simulated. The seed had passed before other changes moved its schedule.
- **Cause:** a lease's deadline counts on the delay of the round that is open at its grant. That delay ended 95 s early, so the deadline lay after the latest possible seal of the lease's last round. Suspensions and slices still aimed at it.
- **Fix:** `compute_last_time` bounds the planned end by that seal. The seed gives 0.921.
- **Test:** `tests/scheduling/test_generated_share.py`: `deadline-after-latest-seal`, whose workload missed first.

The follow-up tester of the scheduler, a model, read the change and ran its tests, but did not repeat this case on real processes.
