# K1 The share fails on some generated workloads (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 193 of 200 generated workloads and 29 of 100 extreme ones kept the share.
- **Cause and fix:** see the table. On seeds 3000 to 3099, which no tuning used, these fixes raised the passes from 93 to 96. The other four have 0.79 to 0.897.
- **Test:** `tests/scheduling/test_generated_share.py`, whose workloads all missed first. `unequal-slices` and `raised-weight` in `tests/scheduling/test_known_misses.py` are strict expected failures.
- **Cost:** 0.7% fewer versions and equal updates on 109 workloads. In a profile on 1,200 boxes, deciding a box took about a quarter longer.

| Cause | Fix |
| --- | --- |
| A synchronous job's worst window ends at a seal, and lacks more than the fixed allowance. | Each round's target follows that window. |
| Jobs with many boxes took the only boxes of others, and unequal slices packed badly. | Offers are weighed by the dual prices of the entitlement's program. |
| A lagging job took too many long leases, and then had too few. | A surplus is projected for half a lease, and earns less credit. |
| A suspended lease expired when its link slowed, and counted for nothing. | [Grace periods](bug-K27-revoked-leases.md). |
| After a weight rose, no victim had the 96% that a revocation required. | That limit falls to 92.5% as the starving job's lag grows. |

Any change moves a marginal workload by about 0.02 in either direction. Seeds 2033 and 2055, which had regressed since `92ef98a`, pass again, but **seed 3039 fell from 0.927 to 0.897.**
Its worst task needs nearly all of its boxes, yet ends with a price of 0.

## Designs that failed

We compared them on 27 workloads that missed, 18 of them [without room](bug-K4-boxes-without-room.md).

| Design | Result |
| --- | --- |
| Prices that do not fade with the lag | Seed 40 fell to 0.86, and to 0.66 with stronger prices. |
| A priority twice as steep in the lag | 9 of 26 passed, against 13, with 45% more revocations. |
| A higher target for jobs with few leases | 8 of 26 passed, against 13. |
| Revoking from any job that lags 16 s less | 11 of 26 passed, against 13, with 28% more revocations. |
| Extending a synchronous round after its entitlement rises | Seed 34 without room rose from 0.88 to 0.93, and seed 40 without room fell from 0.83 to 0.79. |

Next: exempt a job that is owed its whole supply from the prices.
