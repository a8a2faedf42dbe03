# K1 The share fails on some generated workloads (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 193 of 200 generated workloads and 29 of 100 extreme ones kept the share. Now 193 and 32 do, on the same seeds, which no tuning used. The extreme ones' median fell from 0.858 to 0.848. The checker has also become stricter for tasks with few leases.
- **Cause:** unequal slices pack badly when each box decides alone; a suspended lease expires when its link slows, and then counts for nothing; a raised weight asks for whole boxes whose leases have no slack.
- **Fix:** only in part. After an entitlement rises, the lag is scaled to the window's mean entitlement. The fixes of [5.5](bug-5.5-small-task-among-arrivals.md) and [5.6](bug-5.6-large-task-arrives.md) apply too.
- **Test:** `tests/scheduling/test_known_misses.py`, a strict expected failure: `unequal-slices`, `throttled-links` and `raised-weight`.

| Design | Seeds 40, 67, 74, 103 and 115 |
| --- | --- |
| `92ef98a` | 0.872, 0.877, 0.837, 0.860, 0.887 |
| Kept | 0.885, 0.882, 0.834, 0.896, 0.899 |
| Also [two deadlines for each lease](bug-K27-revoked-leases.md) | 0.866, 0.873, 0.889, 0.907, 0.895 |

Any change moves such a workload by about 0.02 in either direction. **Three that passed at `92ef98a` now miss:** seed 2033 (0.944 to 0.892), seed 2055 (0.941 to 0.897),
and seed 2064 without room (0.915 to 0.897). Disabling the window's lag, or the wait for a receipt, makes the first two pass. We did not tune to them.

Next: two deadlines, for throttled links and raised weights. For the packing, prefer on each class of boxes the configurations that the entitlement's program chose.
