# The first scheduling policy: costs and reservations

Commit `9ae4dd6` has this policy. [Prices](scheduling-policy.md) replaced it.

## Problem

Every task must get 90% of its entitlement in every 600 s window. On the consortium workload, plain
DRF gives 0.74. The policy must also reach 47,000 updates an hour with slow-box participation of 0.5,
in about 50 microseconds of Python per decision.

All figures are from the simulator. Final ones are from commit `fdbbf9d`; the baselines and the
extreme workloads are from the working tree just before it, which lacked only its changes to
filling and to the end of a lookahead. The simulator is deterministic, so each is one run. A
different seed moves the worst share of a conflicted workload by up to 0.07.

## Against simple policies

`python experiments/scheduling_baselines/compare.py consortium --fleet-scale 0.1`, and the same
for three hard workloads at full size. Throughput is divided by the fleet scale.

| Consortium | Share | Useful | Updates an hour | Slow |
| --- | --- | --- | --- | --- |
| First come first served, even slices | 0.11 | 0.11 | 31,498 | 0.53 |
| Static partition, synchronous, rounds at quantile 0.5 | 0.36 | 0.32 | 24,212 | 0.00 |
| The same at 0.75 | 0.39 | 0.36 | 27,821 | 0.00 |
| The same at 0.9 | 0.42 | 0.41 | 28,327 | 0.41 |
| The same at 0.98 | 0.37 | 0.35 | 26,972 | 0.70 |
| Plain DRF over slots, compute and uplink, even slices | 0.74 | 0.71 | 46,553 | 0.47 |
| Ours | 0.96 | 0.95 | 49,665 | 0.56 |

| Share, updates an hour | `hard-site-outages` | `hard-late-arrivals` | `hard-synchronous` |
| --- | --- | --- | --- |
| First come first served | 0.09, 2,169 | 0.06, 880 | 0.01, 768 |
| Static partition, best quantile for each figure | 0.44, 2,266 | 0.23, 1,288 | 0.58, 1,335 |
| Plain DRF | 0.59, 2,970 | 0.77, 2,299 | 0.31, 1,842 |
| Ours | 0.96, 2,947 | 0.92, 2,313 | 0.77, 1,887 |

The static partition gives each slot to one task by weight, and ends each task's round when that
quantile of its boxes has finished, knowing their real speeds. It does not repartition for late
tasks. Every policy is judged against the original workload's entitlement. Most of our throughput
gain over it is also had by plain DRF; what the rest of the policy buys is the share.
[Buffered against synchronous rounds](staleness.md) has the time to accuracy.

## Results

`lomara simulate consortium`: useful share 0.953, share 0.971, 49,847 updates an hour (95% of the
bound of 52,276), slow-box participation 0.546.

`python benchmarks/share_sweep.py hard-...`:

| Workload | Share | Useful | Versions per task |
| --- | --- | --- | --- |
| `drf-surplus` | 0.999 | 0.993 | 0-31 |
| `heavy-dropout` | 0.965 | 0.863 | 7-16 |
| `idle-fleet` | 1.286 | 1.281 | 4-8 |
| `late-arrivals` | 0.917 | 0.849 | 5-10 |
| `one-slot-boxes` | 0.951 | 0.938 | 6-16 |
| `scarce-datasets` | **0.891** | 0.876 | 7-17 |
| `site-outages` | 0.961 | 0.801 | 7-16 |
| `slow-hospitals` | **0.692** | 0.664 | 6-16 |
| `slow-links` | 0.968 | 0.927 | 7-16 |
| `synchronous` | **0.767** | 0.758 | 6-20 |
| `synchronous-saturated` | **0.778** | 0.771 | 6-15 |
| `task-flood` | 0.936 | 0.907 | 7-17 |
| `tiny-fleet` | 0.922 | 0.848 | 7-16 |
| `unreachable-minimum` | 0.977 | 0.947 | 0-16 |
| `weight-changes` | 0.944 | 0.914 | 7-16 |
| `wide-slices` | 0.955 | 0.925 | 7-21 |

We tuned on these. The oracle excludes the two tasks that cannot reach their minimum. In
`drf-surplus`, the task with 7 of a box's 8 compute units stays at 1.00 of its entitlement, and the
light tasks get 1.37 to 1.43.

Generated workloads, on seeds that we did not tune on (`--seeds 1000-1199`, and
`--seeds 2000-2099 --extreme`):

| | Workloads at 0.90 | Median, least | Median useful | Tasks at 0.90 | Tasks excluded |
| --- | --- | --- | --- | --- | --- |
| Ordinary | **110 of 200** | 0.909, 0.569 | 0.817 | 2,862 of 3,239 | 77 |
| Extreme | **9 of 100** | 0.751, 0.061 | 0.673 | 364 of 868 | 23 |

The goal of 200 of 200 is missed. No other promise broke in any run. Among the ordinary workloads,
46 of 58 pass that have neither a synchronous task nor a slice that fills a box, 43 of 74 with such
a slice, 15 of 36 with a synchronous task, and 8 of 32 with both.

We wrote the extreme generator first. When the first policy passed 4 of 48, we added the ordinary
one, in which a task has more boxes than its share needs, so that tuning had a signal. We also
added the milder `hard-synchronous` after `hard-synchronous-saturated` failed. It fails too.

## Why the rest fail

The entitlement is a fluid program. It assumes that a box can serve a task once per round while
other leases run for many rounds, and that a slot is free whenever a synchronous round opens.

In `slow-hospitals` the 2 MB task is owed every box in every 120 s round, and the two 200 MB tasks
are owed both slots of 72% of the boxes for 700 s at a time. A rough hand calculation puts the best
possible share near 0.85. All three tasks publish, and the small one keeps its round time.

We have no proof that any failing workload is unsatisfiable, so all count as misses. Some are surely
the policy's: in seed 1099 two whole-box tasks get 0.67 and 0.73 while most others pass. One known
cause is that a whole-box task with `max_leases` is owed the boxes with the most slots, which our
entitlement does not model.

Many failures would vanish if a task that is short of device time got a thinner uplink slice, since
its leases would last longer. That gives it no more updates, so we do not do it.

## What we tried

"Mean" is the mean worst share of 24 to 48 generated workloads, each capped at 0.93. Differences
under 0.005 are noise. The first six rows used different numbers of seeds, and some rows include
small fixes made at the same time, so they show the direction rather than each change's own gain.

| Change | Result | Kept |
| --- | --- | --- |
| A cost per job (floor, then DRF) plus cached vectors for the box; one `argsort` per decision | Met all three consortium targets in the first run: 0.938, 50,062, 0.503 | Yes |
| Reserving a box for one job at a time, with free use of preemption | Extreme mean 0.68; up to 40% of a task's leases revoked | No |
| Lookahead that schedules the box's dependent jobs by deadline | 0.635: it charged conflicts among those jobs to nobody | No |
| The same in order of price | 0.691 | Yes |
| Also the sum of their duty cycles | 0.694; hard workloads 0.871 to 0.880 | Yes |
| Prices that weigh a shortage by the lease's length | 0.706 | Yes |
| Preempting only leases older than the rise in entitlement | Far fewer revocations; not measured alone | Yes |
| A central allocation by proportional fitting, so that broad tasks avoid scarce boxes | Ordinary mean 0.867 to 0.871; consortium useful share 0.923 to 0.952 at 5% size | Yes |
| A third, steeper cost below 0.93 | 0.873 to 0.876 | Yes |
| Making up a critical deficit 2.5 times sooner | 0.876 to 0.888 | Yes, at 3 |
| Sharper prices, with a fix for undecided stale updates | 0.888 to 0.897 | Yes |
| Larger costs for stranded slots, longer or shorter reservations, a floor of 0.97 | No change | No |
| More slots for a synchronous task to cover the ripple of its rounds | 0.873 to 0.871 on synchronous mixes | No |
| Spreading a synchronous task's starts over its start window | 0.871 to 0.864 | No |
| Barring a task from boxes that the entitlement gives to others | 0.895 to 0.896 | No |

We expected tuning to matter most. About 40 parameter changes did nearly nothing. The gains came
from reading traces, which showed these faults:

- A lease that was short of time took the box's whole uplink, and left the other slot idle.
- A short task's leases end together, just before its next version. Long leases took those slots in
  the 2 s in which the update was uploaded but not yet acknowledged.
- Cancelling a task revoked its leases, which erased up to a quarter of its last window. No
  scheduler can foresee that, so cancelling now lets running leases finish.
- Bursts miss windows even on an idle fleet: with rounds of 240 s, a window can hold 2 bursts of an
  expected 2.5. We found this one by arithmetic, and pace such tasks.
- `--size-scale` scales link rates, so "under 8 Mbps" would match every box. Slow therefore means
  the slowest quarter when more than a quarter are under 8 Mbps.

## Speed

`python benchmarks/scheduler_speed.py headroom`: 120,000 boxes and 140 tasks, one core of a shared
32-core machine at a load of 50 to 80. The time covers `plan()` and the observer calls.

| | Decisions a second | Longest pause |
| --- | --- | --- |
| Filling the fleet | 30,077 | 54 ms |
| Steady state | **18,038** | 15 ms |
| Filling, with the submissions spread over 10 s | 10,226 | 46 ms |
| The 30 s after that | 8,424 | 28 ms |

The target of 20,000 is missed in the steady state on this machine. The last two rows include a
solution for every batch of submissions, and preemption.

`lomara simulate consortium` took 97 s under the same load, against a target of 60 s. We had no
quiet machine. The profile is flat: about 30% is the scheduler and 20% the report.

Two faults showed only on real machines, because the simulator lets the leader finish its work in
each tick. Each of 140 new jobs copied the idle fleet in one step, which is the likely cause of a
stall of 5 to 8 s that ended with the fix. And while the leader worked through 240,000 free slots,
every job counted as starving, so every decision took the slow path: 4,400 grants a second, against
12,000 now, with the CPU time of a tick limited.
