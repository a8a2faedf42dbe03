# Elastic leases

## Problem

A box gives a task one update for each version, and a lease had a fixed amount of work. So a synchronous task, or one at
`max_leases`, lost its slots before each seal. 0 of 11 `all-synchronous` workloads and 30 of 100 extreme ones kept the share.

## The mechanism

| Question | Chosen | Rejected on paper |
| --- | --- | --- |
| The request | One message with a new `work_fraction`, up or down. The box also stops by itself in time for its upload. | Only a stop request. Every grant would then need the maximum, which a trainer that cannot stop would do. |
| Who divides by the work? | The box, before any residual, rounding or clipping. Sums, gateways, norm limits and cells are unchanged, and the server multiplies by one number. | The worker. Each sum would need a second weight for the statistics and integers, and a norm limit would compare unequal work. |
| The factor | The weighted mean of the work, as in the authors' code of FedNova. | The harmonic mean. It can never overshoot, but gives up part of the longer step. Not measured. |
| A trainer that reports nothing | It did `context.work_fraction` if it read that attribute, and else the usual work. | Assuming either for all. The released guide describes both kinds, and each would be wrong by up to 3 times for the other. |
| A private task | The box divides and reports nothing. | A factor from the grants, which is wrong for a trainer that ignores them. |

A trainer that reads the attribute and does another amount is weighted wrongly until it sets `TrainResult.work_fraction`. That
[changed the results of released tasks](independent-check.md#the-check-of-the-new-features-with-real-agents), so the read counts only if the task sets `max_work_fraction`.

## The policy

Tuned on extreme 2000-2059, `all-synchronous` 100-101 and generated 6000-6059, with bounds of 0.5 and 3. Thirty extreme workloads
differ by about two passes between equivalent settings, so only large steps mean anything. Each row adds to the one above.

| Step | Extreme, of 30 | Mean worst share of `all-synchronous` |
| --- | --- | --- |
| Nominal leases | 11 | 0.77 |
| Extend while the job lags, and cut a lease short for any job that lags more | 8 | 0.83 |
| No cuts; extend into idle slots; plan slices for the least work | 16 | |
| Yield to a suspended lease only by its lag and its deadline; count a slot as lost when its last upload starts | 19 | 0.77 with extended rounds and last starts, 0.82 without, 0.86 with the longer horizon |
| Keep the estimated end of the training once it has passed | | 0.88 |
| Add 15% of the transfers to a synchronous job's lag | | 0.886 |
| Keep a slot for a version that is due within 10 s | 20 | 0.908 |
| Favour leases that cannot be replaced, and let the seal wait for uploads | 21 | 0.913 |

### Wrong guesses

- **Cutting a lease short for a lagging job** uses up that box's update of the version. It lost passes on extreme workloads (26 to 24 of 39). Limited to
  boxes that cannot suspend, it gave 7% more updates and 51 passes for 52 of 60, and 47 if it also replaced revocations. So a lease
  is shortened only for its own deadline.
- **The estimate of an upload's progress** followed the present slice. A smaller slice made the training seem to have ended earlier, so more seemed sent, and the slice shrank again.
  5% of the device time of long leases expired.
- **Training to the deadline kept the share and lost the updates.** One task had 0.92 and a useful share of 0.36, with its uploads ending 1.2 s before the seal.
  A synchronous seal now waits for them. The same fault in a buffered job's last round took a useful share from 0.94 to 0.51, and has a margin.
- **Extending at the grant,** for a trainer that cannot stop, took one `all-synchronous` workload from 0.78 to 0.56, because such a lease cannot yield.
  It is off where synchronous jobs fill the fleet.
- **One threshold for all jobs** extended 27% of the leases of generated workloads and cost 9% of their updates, for no further pass. With 20 s for buffered jobs it is 6% and 2%.
  That was chosen on the tuning seeds. The held-out ones then gave 52 extreme passes in place of 57, and 90 without suspension in place of 91.
- Judging buffered jobs by the elastic lag too (14 for 20 of 30), and larger factors or margins (2 fewer of 39), did not help.

## What remains

[Performance](../docs/performance.md#scheduling) has the held-out figures. The target of 80 extreme workloads is missed, and 18 of the 48 misses before the last fix were above 0.87. A prototype that decides
each box anew around elastic leases passed 29 of extreme 2000-2039, and 21 of the first 30, as this policy did. The misses that were examined are
several small tasks that need the same few boxes, and a task that is owed nearly all of its boxes beside one that cannot publish. No bound proves them unattainable.

`benchmarks/elastic-synchronous.toml` was written after the tuning, and misses: six tasks in phase own the whole fleet, and a failover precedes a seal. Its slots are 98% busy. A task
with long leases takes the slots that the others free before their seals, and loses 11% of its entitlement to revocations. On real processes it had 0.83 at a time scale of 6, and 0.85 at 3.
The gap to the simulation's 0.89 was not examined, and no real run without bounds was made.
