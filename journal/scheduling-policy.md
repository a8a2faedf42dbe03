# The scheduling policy: prices and one lookahead

Commit `d384105` has this policy. [Dispatch by lag](scheduling-by-lag.md) replaced it.

## Problem

[The first policy](scheduling-costs.md) kept the share on 110 of 200 generated workloads. It ranked
jobs by a cost, and had separate rules for reservations and for scarce and synchronous jobs. We had
blamed the entitlement. Plots of each task's slots over time showed five other causes:

| Cause | Sign |
| --- | --- |
| Packing | Jobs of 3 compute units stayed at 0.87 while jobs of 1 unit had a surplus. |
| Whole boxes | A box that the job had used went to two unaligned leases, and never came back. |
| Synchronous rounds | A mean share of 1.0 and a worst window of 0.87, with rounds of 180 or 240 s. |
| Short jobs | They need many boxes in each round, and long leases had taken both slots of most. |
| The scheduler's entitlement | It ignored `max_leases` for whole boxes, and let a job share a box with itself. |

## Design

Each job has a price for a slot-second, which falls with its slots and rises steeply as its worst
window nears the promise. Given prices, each box decides alone. A lease is worth its price less what
the same slots and compute would earn otherwise (`markets.py`), less the rounds that it costs other
jobs (`lookahead.py`). Waiting is one more plan with the same valuation.

We considered a full plan for each box over 600 s, and a value function for each class of box by
dynamic programming. We estimated over 300 microseconds a decision for the first, and the second
cannot know which versions a box has served. Neither was built.

## Results

`figures-d384105.md` has this policy's last figures. All are from the simulator, which is deterministic.
We tuned on seeds 0 to 999 and on the hard workloads, and report seeds from 1000.

`python experiments/scheduling_baselines/compare.py`, at `514012d`. Each cell is the worst share and
the updates an hour. The consortium is at `--fleet-scale 0.1`, with its throughput divided by that.

| | `consortium` | `hard-site-outages` | `hard-late-arrivals` | `hard-synchronous` |
| --- | --- | --- | --- | --- |
| First come first served | 0.11, 31,498 | 0.09, 2,169 | 0.06, 880 | 0.01, 768 |
| Static partition, synchronous, best quantile for each figure | 0.42, 28,327 | 0.44, 2,266 | 0.23, 1,288 | 0.58, 1,335 |
| Plain DRF | 0.74, 46,553 | 0.59, 2,970 | 0.77, 2,299 | 0.31, 1,842 |
| The first policy | 0.96, 49,665 | 0.96, 2,947 | 0.92, 2,313 | 0.77, 1,887 |
| Prices | 0.96, 49,040 | 0.93, 3,001 | 0.92, 2,298 | 0.88, 1,958 |
| Prices with [difficulty](#difficulty), at `39aa5b9` | 0.97, 48,985 | 0.94, 2,992 | 0.92, 2,320 | 0.92, 1,911 |

Prices are not better everywhere. Seven hard workloads that passed before lose 0.01 to 0.03 of margin,
and the consortium loses about 1% of throughput. On the idle machine, alternating three times
with `9ae4dd6`, a fill makes 26,941 decisions a second against 30,471, the steady state 21,982 against
21,187, and `simulate consortium` takes 59.3 s against 61.3. On `hard-tiny-fleet` with other
seeds, the first policy passed 24 of 24 and prices 22 of 26. On extreme workloads neither works.

## Each part's own gain

Seeds 0 to 59 at `5be2f77`, with one part disabled. "Mean" is the mean worst share, each capped at
0.93. Differences under 0.003 are noise.

| Without | Pass | Mean |
| --- | --- | --- |
| Nothing | 54 | 0.919 |
| The lookahead | 20 | 0.650 |
| A lookahead for jobs that cannot start and have twice the price | 50 | 0.913 |
| The charge on a long lease whose job is below the market's rate | 53 | 0.916 |
| The scarcity of each round | 52 | 0.918 |
| An integral term in the price (since removed) | 53 | 0.919 |
| The larger quota and margin of synchronous jobs | 53 | 0.921 |

The last shows only on 40 workloads with rounds that do not divide the window: 27 pass with it and 23
without. Scarcity gains little here, but `hard-slow-hospitals` rose from 0.51 to 0.70 once its short
job's scarcity was recorded even while that job's price was low.

## What failed

The first version passed 39 of 69 workloads, against 44 for the first policy. As before, the gains
came from traces of single decisions:

- **A later start was worth more than an earlier one.** We had priced each period by its unreserved
  slots, so a long, worthless lease won by moving a demand into an empty period. Now a plan that
  leaves less room is never worth more, and quotas apply only to waiting.
- **Boxes postponed a job for ever,** because its mean price was above its present one.
- **An exponential price reached 10^12,** and all 446 boxes stayed available for a job that needed 30.
  It is now linear beyond a limit.
- **Waiting boxes gave up at the seal,** half a second before the version: their quota was read for
  the round that had ended. Fixing that took `hard-synchronous` from 0.65 to 0.88.
- **On 20 boxes, the end of one long lease multiplied its job's price,** and the job then took the
  slot that a short job needed. A lack of slots is now assumed to last 30 s. We first tried to value
  the crowding of later rounds, and to damp the price of scarce jobs. Neither gained anything.
- **A steeper price equalized all device time,** and the consortium's useful share fell from 0.947 to
  0.915. The price now follows useful time while the share is safe.
- **Tuning did nothing again.** 437 pairs of runs with 44 constants perturbed at random suggested
  gentler slopes; on 81 other workloads those gave the same mean, 0.907.

The real cluster showed one fault that the simulator cannot. A follower computed no entitlement, so a
new leader assumed the present one for the last 600 s. After a split, that invented a deficit for one
task and hid another's: the split test's share was 0.87 to 0.88 in four runs. With followers that
compute it, and windows that continue through a split, it was 0.935 to 0.946 in three.

## Difficulty

Prices kept the share on 156 of 200 workloads, and half of the failures began in the first 100 s. To
learn whether the placement or its prices were at fault, we reran 25 failing workloads seven times, each
time multiplying every job's price by a constant that followed its last share. 18 then passed. So the
placement could do it, and the feedback was too slow and too weak: a job that needs five times the
price got it only by falling 0.04 short.

A regression of those constants on declared values explained 45% of their variance: compute beyond the
slot's part of the box, few boxes, and short leases. Being synchronous or filling a box added nothing.
`difficulty.py` starts from that estimate and corrects it with an integral term, which had gained nothing
in its earlier form.

Seeds 0 to 519 and the hard workloads were the tuning set. The table is for 69 of them that were under
0.912 in tuning, at `b729467`. A change is the mean difference of the worst share, in thousandths, with
each difference limited to 25. Its standard error is about 1.4.

| Variant | Pass | Change |
| --- | --- | --- |
| All | 38 | |
| Without the estimate | 34 | -5.8 |
| Without the correction | 27 | -4.7 |
| Without preemption for a job at risk | 35 | -4.6 |
| Without demoting a job that cannot publish, and with a lower limit on the risk | 32 | -4.4 |
| `8d62c57` | 8 | -18.1 |

The demotion was removed all the same, which with two later changes took the untuned workloads from 182 to
176. It helped because the generator makes tasks that can never publish. A review showed what the
simulator cannot, since all its boxes join at once: a task whose boxes enrol later lost its share
(0.85 to 0.66) and published its first version up to 100 s later.

| Tried | Result |
| --- | --- |
| Thin slices for jobs that need over 45% of their boxes, only to lengthen their leases | +0.3, for 4.6% less throughput. `slow-hospitals` rose to 0.845 and `synchronous-saturated` to 0.892, with 10% and 21% fewer updates. Not kept: it raises the metric and trains less. |
| A job that is worse off than the dearest is never much cheaper | -0.4 |
| A forecast of the dip when leases that started together end | +0.9, then -0.7 |
| A forecast from the job's own recent fill; the whole quota early in a first round | Both lowered the mean. |
| Lookaheads of 7 jobs and 12 leases; an exponential price down to 0.86 | No gain. |
| Preempting the first fill's leases freely | +2.8 alone, and nothing beside preemption at risk. |
| Preempting from a forecast of 0.94 | -2.0 |
| No correction while the forecast is under 0.8 | The worst workload fell from 0.64 to 0.37. |
| A cap of 2 on the correction, for 5 | `synchronous-saturated` fell from 0.85 to 0.80. At 5, a hopeless job took another's share on 20 boxes (0.93 to 0.79), and at 3 still does (0.88). |
| Charging every wait 12 s | +1.1, and 0.008 more useful share. Kept. |
| An evolution strategy over 63 constants, 940 pairs of runs | The mean rose by 0.004. A second one over 27, which skipped the leader kills through a bug of ours, gained nothing measurable. |

The short-lease term at first took `slow-hospitals` from 0.76 to 0.58: the 2 MB job kept a slot of every
box. It now fades as a job needs more of its boxes.

The costs: on 1,124 workloads of up to 30 boxes, at `b729467`, the mean worst share rose by only 0.005 and
a third more leases were revoked. Some preemptions serve a job that needs every box for `min_updates`,
and gain it nothing. Two of those workloads lost 0.2 and 0.3 of share for a cause that we did not find.
Between the floor and the whole entitlement, the forecast decides and DRF hardly does: with three equal
tasks on a fleet that is fully owed, a light one gets 0.99, not the 1.01 of the first policy.

## Why the rest fail

In the failures that we read, a job needs over half of its boxes in every round, or several whole-box
or synchronous jobs compete for one class of boxes, often right after the start or a change of
weight. We have no proof that any is unsatisfiable, so all count as misses.

A thinner uplink slice would lengthen a lease, and so raise a short job's device time without one more
update. We still do not do that. A lease takes a thin slice only when the rest of the link is leased.

## Waits without an end

A seeded fuzz of 1 to 10 boxes and 1 to 3 tasks found no exception, and four ways in which free
boxes stayed idle. `tests/scheduling/test_liveness.py` has one case of each.

| Cause | Versions before the fix | The test's minimum |
| --- | --- | --- |
| A task with `max_leases` skipped small boxes, though the large ones were under `min_updates` | 0 | 3 |
| A box waited for the version of a round that lacked that box's update | 0 | 12 |
| Boxes waited for the version of a round that a failing box held up (the other task's versions) | 10 | 28 |
| A box waited for a task that fails on it (the other task's versions) | 7 | 28 |

The second and third came from treating an overdue round as about to publish. Counting only running
leases was wrong too: a round whose updates await their receipts then looks stalled.

A box also idled for minutes before a long lease, while 2 s leases were available: a lease's plan
pays for the gap after it at the market's rate, and a wait at the lower price of the best job. A
lease that ends before the wait does is now always preferred. On 17 workloads of up to 800 boxes this
changes the worst useful share in two, by -0.004 and -0.005.

## Variants of the consortium

The generator mixes many hard cases, so its failures are mostly conflicts with no single cause. We wrote
76 variants of the consortium on 480 boxes, each with one change that a user could make, and 400
workloads of one to four tasks. Their failures were faults that could be read from a plot. Thirty of the
variants are in `benchmarks/consortium_variants.py`; we tuned on seeds 0 to 11.

| Fault | Worst share before | After |
| --- | --- | --- |
| HiGHS ended a warm start with an unknown status in 12 of 300 workloads, and the jobs that were still rising kept their level. One was owed 48 slots and planned for 13. | 0.54 | No such stop in those 12 |
| The oracle stopped in the same way in 2 of 300, which understated an entitlement. | | None in those 2; it now raises an error |
| The leases of cancelled tasks could not be preempted. | 0.81 to 0.85, 8 runs | 0.91 to 0.93 |
| A synchronous job's quota ended at the due time, although its round lacked `min_updates`. | 0.86; 0.81 | 0.93; 0.96 |
| The first task to be submitted took each box's whole uplink, and kept it beside an idle slot. | 0.905 to 0.917, 4 runs | 0.922 to 0.926 |
| A fifth of the fleet waited for two synchronous jobs at `max_leases`. | 0.88 for the other tasks | 0.956; the two stay at 0.87 |
| A demand was sized to end exactly at its time limit, so it could never start. | 0.31 | 0.85 |
| A job that needs nearly all of its boxes got its price only after its first round. | 23 of 32 pass | 23; the mean rose by 0.004 |
| Preemption freed too little uplink for the new lease's deadline. | 241 of 5,634 preemptions | 73 of 5,554 |

Adding the eighth to the estimate of the difficulty also raised its limit, and a hopeless job then took
seed 190 from 0.75 to 0.58. It is now an advance on the correction.

On the 240 generated workloads of the tuning set, all of these together changed little: 216 pass, against 214. The
changes below are in thousandths, as above, on 48 to 64 workloads unless stated. None was kept.

| Tried | Result |
| --- | --- |
| A deficit of slots is assumed to last longer the deeper it is | -3.5 and -2.7 |
| Prices to the power 0.6; three times the preference for the entitlement's placement | -0.2; -1.5 |
| A job's fill leaves out the leases that will soon end together | -0.4. The slots went to jobs that had used up their other boxes. |
| A higher gain during the first fill, whose fills range from 0.73 to 1.9 | The least fill fell from 0.88 to 0.86. |
| Fewer boxes may wait for a synchronous round | -0.4 |
| Preempting only if the work lost is under 1.2 times the time gained | -3.4 |
| A preempted slot always goes to the job that asked, instead of 66% of the time | The mean fell by 0.002. Only 6.5% go back to the victim. |
| One limit on the urgency for all jobs | 213 of 240 pass, against 216 |
| Slices leave the uplink that a job with a tight deadline needs | +0.9 on 245 small workloads |
| Max-min fairness of useful time, with shares down to 0.95 to pay for it | The useful share rose by 0.013 and the share fell by 0.010. The consortium's useful share fell from 0.937 to 0.921. |

Only 202 of the 400 small workloads kept the share, before the last fix above. In those that we read, a lease nearly
fills its time limit, or a short job is owed every box beside leases of several minutes. With every task of
the consortium synchronous, the share is 0.66 to 0.71.

On seeds that no tuning used, `f4177bf` against `c6f7747`: 118 and 129 of 150 variants pass, 176 and 182 of 200 generated
workloads, and 16 and 17 of 100 extreme ones, whose least share rose from 0.12 to 0.33. `hard-synchronous` fell from
0.920 to 0.879. On eight other seeds its mean went from 0.907 to 0.905, and two of them now fail.

## Boxes without timings

The [independent check](independent-check.md#light-leases-and-boxes-without-timings) found that a box whose site
withholds timings was planned for ever with 1.5 times its training time. The simulator's boxes always report them.
Training is now taken to be a lease's duration less its estimated transfers. On a real cluster, in one run each, the
synchronous task's share rose from 0.739 to 1.097 without faults, and from 0.749 to 1.065 through five leader faults.
A slow link then looks like slow training, which was not tested.

## Reading single decisions

The worst share of a run is too noisy to rank small changes: a 1% change of one constant moved its mean over 28 workloads
by 2.4 thousandths. A soft minimum over all tasks and windows, with a temperature of 0.02, moved by 0.1 (standard error 0.6).
Changes below are in thousandths of that soft share, unless stated.

We then logged every decision in which the lookahead took a much cheaper job than the best, and each synchronous job's price
through its rounds. We also drew 200 workloads of 2 to 6 buffered tasks in which no short job needs over 60% of its boxes.

| Fault | Evidence | Gain of its fix |
| --- | --- | --- |
| The market's rate for a free slot included the job that ran in the slot beside it. Every plan lost that rate, so the shortest lease won at any price. | Three tasks with leases of 600 s got 5 of their 25 slots, and a short one 100. | They get 21 or 22. Nothing measurable on generated workloads (z = -0.1 in 335 pairs). |
| A synchronous job's mean price ignored the present round until it ended. | A round of 138 leases for a quota of 171 left it at 15, and one of 226 at 340. | +2.1 to +3.0 on 28 workloads with synchronous tasks, for time constants of 0.7 and 1.5 rounds |
| A task that ran alone took the whole uplink, even for 2 MB after 600 s of training. | A second task got 0.65 beside an idle slot. | 168 of the 200 small workloads pass, against 160, at the same throughput |
| Seven constants were too aggressive. | Two evolution strategies over 15 and 16 constants, with 335 and 218 pairs of runs | 172 of the 200; +3.3 on 69 marginal workloads, together with the fix above |

On those 69, all four together, with a `SCARCE_REACH` of 1.08 instead of the final 1.1, gave +4.6 (standard error 0.7) and 0.6% more throughput.

| Tried and dropped | Result |
| --- | --- |
| Thin slices that last until the next version, for a job at risk | 21 to 24 of 40 pass, against 22, with 2 to 5% fewer updates. It trains nothing more, and it does not even raise the share. |
| A higher price for jobs with a small entitlement | The worst share fell by 2.6. |
| Starting a synchronous round's later leases as late as possible; fewer at its opening | +0.1; -1.4 |
| A synchronous job's lag counts more, or more toward the end of its start window | -3.9; -3.0 |
| A first fill with prices from 14 trial fills | It fixed `late-among-long`, and changed nine other runs by -10 to +13. A higher gain during the fill does not reach those prices. |
| A long lease's surplus counts for less than its length; mean prices follow their common trend faster | z = -3.6; z = -0.8 |
| A deficit lasts in proportion to the other jobs' leases | +0.1 and -0.2 |
| A box that has served a stalled round keeps room for the next | -0.7 on 129 small workloads with a high `min_updates` |
| An evolution strategy over 75 constants and variants at once | Noise after 250 pairs, which lacked the workloads with a leader kill through a bug of ours. |

On 40 marginal workloads, 1.3% of the slots waited for a synchronous round, 1.2% had no compute, 1.1% waited for other jobs, and 0.5% ran
leases that were later revoked. No one cause is left whose removal would close the gap.

`hard-slow-hospitals` shows the limit. A box that runs both 200 MB tasks misses about six rounds of the 2 MB task. With that task's leases at
their present 41 s, the three shares can be equal only at about 0.78. To reach 0.90, its leases would have to take twice as long as they need.
