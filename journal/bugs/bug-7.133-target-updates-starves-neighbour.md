# 7.133 A task with target_updates took another task's share (open in part)

- **Found by:** a developer, a model, while measuring [7.89](bug-7.89-target-updates-round-size.md).
- **How it showed:** on 40 simulated boxes it got 4.7 times its entitlement, and the other task 0.78. `92ef98a` gave 0.80.
- **Cause:** an early seal may revoke a suspended lease, so its leases were never suspended, however large its surplus.
- **Fix:** they may be while its job has no projected lag. The other task now gets 0.902. Of eight such workloads six missed, and two still do: on 10 boxes they give 0.86 and 0.89.
- **Test:** `tests/scheduling/test_early_seals.py`, whose workload missed first. The case with 10 boxes is a strict expected failure.
- **Cost:** that task published 5 versions in place of 14.

## The two misses that remained

**The task's own.** An early seal revoked its suspended leases whenever an earlier surplus filled the present window, and the next windows then missed. The seal now also waits if a window that ends within 300 s would lack 16 s.
Of 100 seeded workloads, which served for tuning, the task missed in 7 and now does in 1, with 0.80. On 100 further ones it also missed in 7, and now in 1. That costs 3% of its versions. `test_early_seal_waits_although_an_earlier_surplus_fills_the_window` has two that gave 0.86.

**The neighbour's.** It is owed all of its boxes all the time, and its leases take about one round, so [fast boxes idle](bug-K1-generated-workloads.md#boxes-that-are-faster-than-declared). Alone on the 10 boxes it gets 0.866, under a bound of 0.877.
Beside the task it is owed a little less, and gets 0.871 under a bound of 0.913. About a third of the 100 workloads miss like this, and 5 have a bound under 0.90. Neither the rule above nor [ending delayed rounds sooner](bug-7.89-target-updates-round-size.md) changed the 10 boxes' result enough.

## Later

With [training times for each box and task](../training-times.md) the 10 boxes still miss, also without `target_updates`: 0.884 without the key, 0.871 with it, and 0.866 for the neighbour alone. On three other seeds the key cost the neighbour 0.010 to 0.022, and it got about what it gets alone. The remedy is a longer lease on a fast box.

On 40 further workloads of two tasks on 10 to 40 boxes, the neighbour kept its share in all, with the key (at least 0.918) and without it (0.932). The task itself got at least 0.948.
The key still cost the neighbour up to 0.13 of a surplus, so it can decide a marginal workload.
