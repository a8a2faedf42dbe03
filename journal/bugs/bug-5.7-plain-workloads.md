# 5.7 Six of 400 workloads inside the brief's ranges missed the share

- **Found by:** the share tester, a model.
- **How it showed:** seeds 1, 138, 176, 337, 375 and 393 gave 0.67 to 0.898, simulated.
- **Cause:** seeds 1 and 176 are [5.6](bug-5.6-large-task-arrives.md), and the other four are [5.5](bug-5.5-small-task-among-arrivals.md).
- **Fix:** theirs. All 400 then passed, and so did seeds 400 to 499, which no tuning used.
- **Test:** `tests/scheduling/test_share.py`: `test_workload_keeps_every_promise`, whose `leases-fill-time-limit` is seed 176.
- **Cost:** 0.5% fewer updates and 1% fewer versions over the 400.

The grace periods of [K27](bug-K27-revoked-leases.md) then cost seed 91 its share, 0.890; [K1](bug-K1-generated-workloads.md) has the cause and the fix. Seed 36 showed [7.221](bug-7.221-deadline-after-last-seal.md).
With both fixes all 400 pass again, the least with 0.910.
