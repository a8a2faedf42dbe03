# K1 The share fails on some generated workloads (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** 193 of 200 generated workloads and 29 of 100 extreme ones kept the share.
- **Cause and fix:** see the table. On seeds 3000 to 3099, which no tuning used, these fixes raised the passes from 93 to 96. The other four have 0.79 to 0.897.
- **Test:** `tests/scheduling/test_generated_share.py`, whose workloads all missed first. `boxes-faster-than-declared` in `tests/scheduling/test_known_misses.py` is a strict expected failure.
- **Cost:** 0.7% fewer versions and equal updates on 109 workloads. In a profile on 1,200 boxes, deciding a box took about a quarter longer.

| Cause | Fix |
| --- | --- |
| A synchronous job's worst window ends at a seal, and lacks more than the fixed allowance. | Each round's target follows that window. |
| Jobs with many boxes took the only boxes of others, and unequal slices packed badly. | Offers are weighed by the dual prices of the entitlement's program. |
| A lagging job took too many long leases, and then had too few. | A surplus is projected for half a lease, and earns less credit. |
| A suspended lease expired when its link slowed, and counted for nothing. | [Grace periods](bug-K27-revoked-leases.md). |
| After a weight rose, no victim had the 96% that a revocation required. | That limit falls to 92.5% as the starving job's lag grows. |

Those fixes cost plain seed 91, generated 3039, and 2038 and 3046 without room their shares. Switching each fix off in turn, and reading further misses, gave these causes. Each has a case in `test_generated_share.py`.

| Seeds | Cause | Fix | Share |
| --- | --- | --- | --- |
| 91, 3039 | A grace period doubled the round of a job that needs most of its boxes in each, so it had none left. | The longer round may need at most 75% of them. | 0.890 to 0.910; 0.897 to 0.932 |
| 2038 | The prices faded with the lag alone, so a job that had just arrived or lost its slots was still kept off boxes. | They also fade with the projected lag. | 0.900 to 0.910 |
| 3046 | On a fleet that cannot reach every target, all lags grew without end. Shortfalls older than any window outranked a new job's. | A buffered job's lag expires with its windows. | 0.897 to 0.913 |
| 5040 | A job at `max_leases` cannot repay a lag, but had no more priority for that. | 5 s more projected lag. | 0.899 to 0.907 |
| 5043 | Such a job was owed 1.7 slots a lease, and filled its limit with leases of one. | While it lags at its limit, it rounds its least lease up. | 0.849 to 0.940 |

On seeds 6000 to 6099, which no tuning used, 98 pass in place of 97, and none that passed misses. The other two have 0.68 and 0.88. Of 100 extreme workloads, 35 pass.
Any change moves a marginal workload by about 0.02 in either direction. `raised-weight` fell from 0.88 to 0.85, mostly with the [last starts](bug-K2-synchronous-share.md) of synchronous jobs.

## Boxes that are faster than declared

No schedule keeps the share of a task that is owed all of its boxes all the time, if enough of them finish within `round_seconds`. A box gives one lease a version, so
the share is at most the mean of `min(1, lease / round_seconds)` over the boxes. That is 0.884 for `boxes-faster-than-declared` in `test_known_misses.py`, which gets 0.851.
That [assumes](../share-bounds.md#bounds) that no upload is slowed on purpose. Submission and `task status` warn of it, and name `round_seconds`.

## Designs that failed

We compared the first five on 27 workloads that missed, 18 of them [without room](bug-K4-boxes-without-room.md).

| Design | Result |
| --- | --- |
| Prices that do not fade with the lag | Seed 40 fell to 0.86, and to 0.66 with stronger prices. |
| A priority twice as steep in the lag | 9 of 26 passed, against 13, with 45% more revocations. |
| A higher target for jobs with few leases | 8 of 26 passed, against 13. |
| Revoking from any job that lags 16 s less | 11 of 26 passed, against 13, with 28% more revocations. |
| Extending a synchronous round after its entitlement rises | Seed 34 without room rose from 0.88 to 0.93, and seed 40 without room fell from 0.83 to 0.79. |
| Fading prices only by the projected lag above the jobs' median | Seed 3046 without room stayed at 0.894. |
| Letting a synchronous job's lag expire too | No mean changed by more than 0.001. |

The follow-up tester, a model, ran synchronous and buffered tasks on real clusters with dropouts and failovers. See [K2](bug-K2-synchronous-share.md) and [7.274](bug-7.274-suspended-at-max-leases.md).

## A task that could never publish

The scheduling developer, a model, [traced](../share-traces.md) `unequal-slices` and `raised-weight`. Neither was lost to packing or to the weight. Each has a task with fewer boxes than
`min_updates`, which the checker excludes and the scheduler served as starving. It now yields, and they rose from 0.887 to 0.913 and from 0.842 to 0.934.
Both are now in `test_generated_share.py`, with the small `unsatisfiable-task`, which gave 0.77 first and now 0.92.
