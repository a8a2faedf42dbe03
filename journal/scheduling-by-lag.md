# The scheduling policy: dispatch by lag

## Problem

[Prices](scheduling-policy.md) had levelled off at 182 of 200 workloads, with 3,967 lines and 182
numeric constants. A lease could not be interrupted without loss, so every conflict had to be
predicted. Leases can now be suspended. Commit `d384105` has the old policy.

## Design

`docs/scheduling.md` has the rules. We started from a model of 150 lines, which knew each lease's
true progress and each link's true rate. The product knows neither, and has 50 microseconds for a
decision where the model took milliseconds. So it derives progress from its estimates, keeps the
running leases by default, and tries other sets only for the two best leases that do not fit.

The entitlement's linear program, the pacing, the slow-box credit and the estimates are the old
ones. Prices, markets, difficulty, lookahead, reservations, forecasts of windows and the placement
preferences from the program's duals are gone. The text of explanations moved to `leadership/`.

## Results

From the simulator, at `596640f` against `d384105`, with `benchmarks/share_sweep.py`. The seeds were
not used for any change: `--seeds 2000-2199`, `--extreme --seeds 2000-2099` and
`--variants --seeds 100-102`. Each cell counts the workloads that keep 0.90, unless it says otherwise.

| | Prices | Lag |
| --- | --- | --- |
| 200 generated | 185 | 193; all 7 misses are conflicts, of 0.84 to 0.90 |
| 16 hard, which we tuned on | 14 | 16 |
| `arrivals-among-long`, `family-across-tenants`: worst share | 0.78, 0.88 | 0.94, 0.95 |
| `unreliable-declarations`: worst share | 0.41 | 0.40, a conflict |
| 87 variants, all but `all-synchronous` | 78 | 84; the 3 misses are self-limited |
| `all-synchronous`: worst share | 0.64 to 0.70 | 0.72 to 0.73 |
| 100 extreme; their median share | 17; 0.815 | 29; 0.844 |
| Mean worst useful share of the 200 | 0.83 | 0.78 |
| The first 100 generated, on boxes without room (at `df5c44c`) | 90 | 68 |

So it is worse in two ways. Boxes without room miss far more often: `hard-synchronous` falls from 0.91
to 0.71 there. And the useful share is lower, in part because a suspended lease is exposed to dropouts
for longer, and in part because cancelling now discards running leases.

The consortium has a useful share of 0.958, 49,264 updates an hour and a participation of 0.544. With
borrowing it has 0.960, 57,271 and 0.560. Asking for 68% of the slow boxes instead of 64% gave a
participation of 0.498, and 75% gave 0.434: all large tasks then competed for them.

`benchmarks/drf_effect.py` gives each tenant's mean dominant share:

| `consortium` | Weight | With DRF | Without |
| --- | --- | --- | --- |
| radiology | 3 | 0.333 | 0.345 |
| pathology | 1 | 0.110 | 0.114 |
| emergency | 2 | 0.185 | 0.187 |
| cardiology | 2 | 0.181 | 0.179 |
| intensive-care | 2 | 0.128 | 0.119 |
| operations | 1 | 0.056 | 0.049 |

Uplink is dominant for all. DRF moves little there, since the targets take nearly every slot, and it
costs 0.5% of the updates. In `hard-drf-surplus` it takes the heavy tenant from 0.296 to 0.189, and
the five light ones from about 0.165 to 0.178.

Speed is from single runs at `ec1b180` on a shared machine, and so only indicative.
`scheduler_speed.py headroom --synchronous --submission-seconds 60` made 22,172 decisions a second
while the tasks arrived, of which 60% were grants, and 14,998 afterward. With all tasks at the start it
made 29,308 in the fill, and then 14,075, where prices made about 22,000. `lomara simulate` took 195 s
for the workload of `many_arrivals.py`.

## What each change gained

We read failures, changed one mechanism, and compared it with its absence on 33 workloads that the
first version missed or nearly missed, from generated seeds 0 to 119. "Mean" is the mean worst share,
each limited to 0.80 to 0.94. Differences under 0.004 are noise. The rows are from different stages.

| Change | Mean without, and with | Evidence |
| --- | --- | --- |
| The first version, with the model's constants | 0.856; 97 of 120 passed | |
| A floor 20 s behind the target, and a margin for slow links | 0.856, 0.886 | Nearly every job hovered at its floor, so 0.69 suspensions per lease became 0.25. |
| A priority that follows the lag 2.5 times as steeply, with a shorter horizon | 0.895, 0.907 | A job that needs 20 times the priority paid for it with 60 s of lag. The same stage made suspended leases resume first. |
| A synchronous job holds its target of slots, and catches up only at the end | 0.887, 0.895 | The model's pace put the second wave in mid-round. |
| Waiting for a lease that does not fit | 0.889, 0.895 | Cheap leases with no slack kept taking the free slot of boxes that a whole-box job needed. |
| The allowance for lost time fades with the lag | 0.902, 0.907 | It took 4% from short jobs in fleets that had nothing to spare. |
| A synchronous job's lag is corrected at each seal | 0.911, 0.915 | Its revoked leases were invisible. |
| A running lease's value grows with its length | 0.915, 0.917 | The useful share rose from 0.70 to 0.74. |
| Revocation | 0.906, 0.907 | It matters only on boxes without room. |
| The starving job's right to displace | 0.904, 0.907 | It gives the bound of 15 s. |

We ran no optimizer, but we did compare values of about 20 constants by hand, one at a time, on those
seeds. In the last design none moved the mean by more than 0.007, and we kept two changes: a lag scale
of 5 s for 8, with its horizon and floor, and a catch-up of 1.5 for 3.

## What failed

- **The model's removal of the lag that all jobs share.** Jobs on contested boxes then looked
  satisfied at 0.86, and left those boxes to jobs at 1.3.
- **A lag that decays over 600 s,** as a window does. A job that needs a high priority then pays for
  it in every window: 13 of 33 missed, against 8.
- **A step in the priority for DRF.** It overrode the preference for fast links, and cost the
  consortium 1.8% of its updates. DRF now raises the target instead.
- **Each merged task with a whole job's limits.** Three tasks were owed 324 slots where their job
  could hold 221. It lagged for ever, and took another task from 0.95 to 0.82.
- **Deciding a box again at once after a suspension.** About a quarter of the generated workloads then
  never left one instant, apparently because two leases kept suspending each other. The next sweep now does it.
- **A sweep at a fixed rate.** After 140 arrivals on 120,000 boxes, deciding boxes in vain took over
  two cores. Futile decisions now delay the sweep, and the box's next visit.
- **Revoking leases of 20 to 40 s** on boxes without room wasted 5.7% of a real cluster's slot time.
- **Never waiting for a version.** On 40 boxes without room, a task with leases of 10 s lost each slot
  between its upload and its next version, and got 0.86. A box now waits up to half a lease: 0.92.
- **Keeping boxes without room free for a synchronous round.** A fixed subset of the boxes refused
  leases that would block the next round. On ten workloads with synchronous tasks the mean worst
  share rose from 0.69 to 0.73, and none passed. We dropped it.
- **Valuing a neighbour's loss of uplink** in the preference gained 0.2% of throughput.
- **Slices by update size where uploads borrow.** Equal slices made 0.7% more updates, with a tenth
  of the changes of slices.

## Lost leases

The price scheduler met three limits that this one at first missed.

| Workload | Limit | At first | Now | Cause |
| --- | --- | --- | --- | --- |
| Ten boxes with a tenth of their declared uplink | 20 | 21 | 20 | Updates that awaited their receipts did not count toward `min_updates`, so the round looked late and took a lease that its seal revoked. |
| Two equal tasks of 500 s, 30 s apart, on one-slot boxes | 0 after the arrival | 21 of 141 | 0; without room 25, for 59 | The task that published first took the slots that the other was about to need. A box now waits for a version that is due soon. |
| `hard-slow-hospitals` without dropouts | 0 | 10 of 589 | 11 of 588 | A 200 MB lease that starts late in its round has no slack, so the 2 MB task can only revoke it. |

`tests/scheduling/test_lost_leases.py` keeps the last as a strict expected failure. Without revocation that workload loses no lease,
but its share falls from 0.93 to 0.77, so we kept the revocations.

## Boxes without room

These are results at `ceee723`, which also has the changes for [slow boxes](slow-box-participation.md) and [arrivals](scheduling-arrivals.md).
We tuned on seeds under 200, and ran those of the first table once.

| | At `596640f` | At `ceee723` |
| --- | --- | --- |
| 100 generated, on boxes without room; prices kept 90 | 68 | 76 |
| 200 generated | 193 | 193; all 7 misses are conflicts, of 0.85 to 0.90 |
| Their mean worst useful share; prices had 0.83 | 0.78 | 0.79, and 0.83 without the tasks that are cancelled |
| 100 extreme; their median share | 29; 0.844 | 29; 0.858 |
| `all-synchronous`: worst share | 0.72 to 0.73 | 0.69 to 0.75 |
| Lines; policy constants; the limits are 2,400 and 30 | Within both | 2,649; 36 |

In 8 of 20 workloads that we read, the worst useful share is that of a cancelled task, whose running leases are discarded. We did not measure prices without those tasks.

"Mean" below is the mean worst share, each limited to 0.75 to 0.94, on 16 or 21 workloads without room that had missed.

| Change | Mean without, and with | Evidence |
| --- | --- | --- |
| Idle slots for a version that is due soon | 0.861, 0.892 | `hard-synchronous` rose from 0.72 to 0.84 and then 0.90, and its revocations fell from 1,127 to under 100. |
| A revocation must keep every window that the lease ran in | 0.854, 0.867 | Long tasks lost a quarter of their time from windows that had closed, while the last one looked full. |
| A job that is far behind may have a box wait a round | 0.867, 0.871 | This is within the noise. |

These gained nothing: filling the wait with short leases (0.857), a larger target for a synchronous job with one wave of leases,
and an age limit on revocations in place of the check of past windows.

Most of the remaining misses are jobs that need whole boxes, or 3 of 4 compute units, with short leases. A box that such a job has used goes to two
leases that end at different times, and draining it again idles a slot. Prices foresaw that with their lookahead, and a priority alone does not.

A preference for boxes whose compute per slot matches the lease took 16 marginal workloads with room from 0.896 to 0.902, but cost the consortium 0.4% of its updates.
We kept the part that penalizes a lease with over 1.5 slots' compute, which gains as much and changes nothing there.

These changes cost CPU time. In single concurrent runs on a busy machine, `scheduler_speed.py headroom` made 22,838 decisions a second in the fill and 16,788
afterward, against 26,196 and 17,612 at `97f0fb9`. With `--synchronous --submission-seconds 60` it made 18,320 and 8,182, against 20,046 and 9,837,
and the arrivals took 40% more decisions, which we attribute to the revocation of excess leases.

## Why the rest fail

In the misses that we read, one of these held:

- The fleet's slices pack badly, and 6 to 10 tasks fall to 0.87 together. Each box chooses alone, and
  reaches about 93% of the linear program's packing.
- Links slow to a third. A lease that was once suspended then expires and counts for nothing, which
  takes 0.1 to 0.2 from windows that have already closed.
- A weight change gives a task every one of its boxes in the middle of a round.

In `unreliable-declarations`, the synchronous task gets nearly every box that can really finish. Alone
it reaches 0.47 instead of 0.40, so the miss counts as a conflict. It appears to gain that by leases
on slow links that expire, since no other task has measured those links for it.
