# Which misses of the share any schedule could avoid

Four rounds of tuning had levelled off, and nobody knew which of the expected failures in `tests/scheduling` a better scheduler could pass.
The bounds developer, a model, searched for a schedule or a bound for each. All figures are simulated, with the source of `a3ddb04`. The scripts are in `experiments/share_bounds/`.

**Most misses are the scheduler's.** Two kinds have a bound under 0.90, and both come from real speeds that differ from the declared ones. Two earlier proofs were wrong.

## Method

`cases.py` has the tests' workloads. `replay.py` replaces only `Scheduler.plan`, so the real controller validates every decision, and the unchanged checker gives each share.
The policy decides in every tick of 0.25 s. No policy reads a future dropout or arrival. They differ in what else they know:

| Kind | Script | It knows |
| --- | --- | --- |
| Online | `policies.py`, `offsets.py --set` | Only the past. |
| Speeds | `policies.py`, `synchronous.py` | Each box's real speed from the start. A plan of `synchronous.py` also knows the run's length. |
| Hindsight | `offsets.py` | Constants that a search over earlier runs of the same case chose. This shows that a schedule exists, not that a scheduler can find it. |

## Schedules

Each cell has the worst share, the worst useful share and `updates_per_hour`.

| Case | Scheduler | Schedule | Kind | The decision that differs |
| --- | --- | --- | --- | --- |
| K15 `short-leases-at-max-leases` | 0.883, 0.883, 10,440 | 0.913, 0.913, 10,800 | Online | It queues a successor whenever a version appears during a lease. |
| K2 `synchronous-at-max-leases` | 0.849, 0.761, 621 | 0.930, 0.930, 522 | Online | A round has three leases a slot, and the last goes to the measured box that fits best. |
| K2 `synchronous-needing-every-box` | 0.834, 0.834, 2,812 | 0.958, 0.958, 2,700 | Speeds | All rounds last 130 s together, in which three leases share two slots. |
| K2 `synchronous-on-unequal-boxes` | 0.825, 0.795, 1,530 | 0.951, 0.951, 1,511 | Speeds | The first rounds end 50 s apart, and all others last 200 s. |
| K2 `synchronous-on-less-unequal-boxes` | 0.793, 0.793, 1,483 | 0.970, 0.970, 1,546 | Speeds | The same. |
| K2 `synchronous-round-not-dividing-window` | 0.827, 0.785, 1,485 | 1.007, 0.966, 1,503 | Speeds | Starts are spread over the round. **The plan exploits the run's end:** over 2,400 s it gives 0.929 without dropouts, and 0.898 with them. |
| 7.274 `max-leases-beside-synchronous` | 0.892, 0.855, 1,075 | 0.922, 0.914, 1,073 | Speeds | The limited task is never suspended, and the synchronous ones suspend only each other. |
| 7.133, 10 boxes | 0.873, 0.873, 257 | 0.901, 0.901, 257 | Speeds | The small task runs in the other's idle time, and long leases get queued successors. Without those it is 0.890. The bound is 0.910. |
| 7.89 | 0.956, 0.898, 1,044, in rounds of about 30 updates | 0.944, 0.944, 504, in rounds of 7 | Speeds | The same 7 of 200 boxes train every round, which no researcher would want. |
| 7.291, seed 30 | 0.886, 0.878, 658 | 0.926, 0.926, 663 | Online | Every discarded lease is repaid. That needs another guard against [7.271](bugs/bug-7.271-discarded-work-takes-share.md). |
| 7.390, the correct task | 0.804, 0.804, 97 | 0.946, 0.946, 292 | Online | It always suspends the understated task, and leaves it two boxes. That task gets 0.40 in place of 0.09. |
| 7.262, versions | 17 and 2 versions | 17 and 16 versions | Speeds | Each task has half of the boxes, which idle until a lease fits before the abort. Neither keeps its share, which the test does not ask. |
| 7.262, seed 7101 | 0.880, 0.785, 501 | 0.933, 0.811, 510 | Hindsight | The aborted task's lag counts 13 s more. Setting the keys one tick apart also gives 0.919. |
| K1 `raised-weight` | 0.842, 0.691, 1,202 | 0.919, 0.694, 1,231 | Hindsight | A whole-box task with rounds of 600 s counts 27 s more. With no other offset it is 0.905. |
| K1 `unequal-slices` | 0.887, 0.683, 1,024 | 0.902, 0.780, 1,018 | Hindsight | A box with the scarce dataset idles before it runs another dataset's job, and the losers count about 10 s more. |
| K4 `whole-boxes-without-room` | 0.852, 0.852, 382 | 0.901, 0.901, 376 | Hindsight, speeds | The whole-box task keeps its 10 slowest boxes, which gives 0.896. Reserving the scarce boxes gives the rest. |
| K4 seed 24 | 0.897, 0.607, 0 | 0.902, 0.693, 0 | Hindsight | Offsets of at most 6 s. The run is too short for a rate. |
| K4 seed 6031 | 0.893, 0.818, 1,330 | 0.909, 0.775, 1,333 | Hindsight | A whole-box task counts 10 s more than the others. |
| K4 seed 6033 | 0.896, 0.871, 1,252 | 0.909, 0.886, 1,258 | Hindsight | The task whose weight rises counts 6 s more. |
| K4 long leases, seeds 1, 4, 5, 7, 8 | 0.869 to 0.898, 0.77 to 0.82, 693 to 947 | 0.900 to 0.910, 0.79 to 0.84, 699 to 887 | Hindsight | The task that every box can run ranks below the three on the scarce dataset. Each seed needed its own offsets. |

Any change moves a generated workload by about 0.01, so a hindsight result of 0.900 to 0.905 owes something to chance.

```sh
cd experiments/share_bounds
python policies.py
python synchronous.py synchronous-needing-every-box --period 130
python synchronous.py synchronous-on-unequal-boxes --period 200 --offset-seconds 50
python synchronous.py synchronous-round-not-dividing-window max-leases-beside-synchronous
python offsets.py 7.291 --set MAX_DISCARD_FRACTION=1
python offsets.py 7.262-share raised-weight seed-24-without-room seed-6031-without-room seed-6033-without-room long-leases-{1,4,7} --steps 4
python offsets.py long-leases-{5,8} --steps 5 --offset task-3=6 --set RUNNING_FACTOR=30 --set SAFE_MARGIN=1.3 \
  --set PLACEMENT_EXPONENT=8 --set MAX_PLACEMENT_LAG_SECONDS=100
python offsets.py unequal-slices --reserve data-0 --steps 2
python offsets.py whole-boxes-without-room --dedicate task-18 10 --offset task-18=15 --offset task-1=20 \
  --reserve data-1 --reserve data-3 --reserve-lag-seconds 15
python solo_bound.py boxes-faster-than-declared:a 7.133:b boxes-slower-than-declared:staging
```

## Bounds

The state machine gives a box one lease of a task at a time, and one acknowledged update for each base version. Without `target_updates`, seals are at least `round_seconds` apart.
The bounds give the task the fleet to itself, charge nothing for commits, and allow rounds of any greater length, any suspensions, and knowledge of the future. They assume:

1. **No lease is granted in order to be lost.** The checker counts an expired lease, and its box may train that version again, so such leases could give any task its share.
2. **No upload is slowed on purpose.** A narrower slice lengthens a lease, and the checker counts that time. Slices that make each fast box's lease last a round give `boxes-faster-than-declared` 0.919, with 4,932 updates an hour in place of 4,992.

So **no bound holds over all that the state machine permits.** A schedule that breaks either assumption gets its share by wasting the hospitals' boxes, and we reject it.
Each case's plan in `synchronous.py` gives a slot an equal part of the uplink even while the other slot idles. In the one-task case that is the whole uplink.

### Boxes that finish early (K1)

Let a lease on box b take L(b) seconds, and let R be `round_seconds`. The window from 0 to 600 s has at most n = ceil(600 / R) base versions, so box b gives at most min(600, n L(b)) seconds in it.
A delayed round only lowers n. In a steady state the box likewise gives min(1, L(b) / R) slots. The entitlement uses the declared L, and the minimum keeps slow boxes from making up for fast ones.
An overstated `train_seconds` is the same kind.

| Case | Bound | Scheduler | Best schedule |
| --- | --- | --- | --- |
| `boxes-faster-than-declared` | **0.884** | 0.851 | |
| 7.133's neighbour | 0.910 | 0.873 | 0.901 |

### Synchronous tasks on slow boxes (K3)

A round of T seconds gets L(b) from each box with L(b) <= T, and nothing from the others. So the mean slots are at most the greatest value of sum(L(b) if L(b) <= T) / T over T >= R.
Mixed lengths give a weighted mean of those values, and the worst window of a long run has at most the mean.

A short run can gain at its ends. For that, any weighted mean of the windows' shares is at least the worst share, and gives each second a price. `solo_bound.py` maximizes that mean over all sequences of seals by dynamic
programming on a grid of 10 s, and rounds in the schedule's favour. Every choice of weights gives a valid bound, and HiGHS searches for the least.

| Case | Steady state | This run | Scheduler | Best schedule |
| --- | --- | --- | --- | --- |
| `boxes-slower-than-declared` | **0.782**, with rounds of 458 s | 0.929 | 0.507 | 0.73, [earlier](bugs/bug-K3-boxes-slower-than-declared.md) |
| The same, throttled until 1,800 s | 0.760 | 0.904 | 0.438 | |
| The same, throttled until 2,400 s | 0.759 | **0.876** | 0.412 | |
| `synchronous-round-not-dividing-window` | 0.951 | 1.072 | 0.827 | 1.007 |

The kind is proven. The test's own run, which ends 700 s into the throttle, is not. The script asserts that the scheduler stays under each run's bound.

## Undecided

- **K2, staggered tasks.** Rounds of 66 or 66.7 s with seals 22 s apart give seed 10 a share of 0.894 and 0.899, against 0.847, and 0.903 in a run of 700 s. Periods of 63 to 70 s with other offsets gave less. We have no bound for several tasks, and did not try the other 11 seeds.
- **K4, long leases, without hindsight.** We changed 16 constants, one or two at a time, in 24 variants. The mean of the five seeds was 0.885, and at best 0.891. None passed all seeds.

## Wrong guesses and failures

- **K15's proof** predates queued grants. One handover in each version costs nothing, so three leases of 0.61 s fit a round of 2 s. Much shorter leases are still bounded by L / (L + g) for the other handovers, but g is a commit's latency, and no warning estimates it.
- **7.89's proof** assumed that speeds are unknown at each grant. It holds only for a scheduler that spreads a task over its boxes.
- **A linear relaxation cannot choose the seals.** It gave 0.969 for three tasks with rounds of 120 s, where whole leases give 0.69, and 0.989 for the staggered tasks. We removed it.
- **More priority** lowered the whole-box task of seed 4027 to 0.81, and 7.274's worst share to 0.86. Reserving any 12 boxes for the former gave 0.855, since fast boxes then idle.

## The warning

`leadership/share_bound.py` evaluates both steady-state bounds on about 200 of the task's boxes, with the scheduler's measured speeds and links. It allows for elastic leases and for a shared uplink.

- The scheduler's estimate of a link whose upload expired is only an upper limit: 6.9 Mbps for a real 2.5. With those estimates a task that got 0.65 had a bound of 1.02, and no warning. So a box whose last lease of the task expired counts as too slow for any round.
  The figure is then a forecast: it was 0.60 where the task got 0.63, and a longer round could give 0.72.
- Declarations alone show neither kind, so a submission to a fleet that no task has measured gets no warning. A box that only one task has measured counts only within a factor of 1.6 of the median.
- It gave no warning in 16 built-in workloads, mostly scaled down, or in 45 generated ones of 900 s, with seeds from 81000. We read each status every 30 s, and each forecast every 300 s.
- On real processes, with 30 boxes and a `speed_sigma` of 0.6, both the submission and `task status` gave 86% and named `round_seconds`. The task got 0.77.
- Advising the lower quartile of the lease times as `round_seconds` gave only 0.894 and 0.898 on two new seeds, so it advises the lowest tenth. On six seeds, that raised the share from 0.82 to 0.85 to at least 0.94.
- `tests/leadership/test_share_bound.py` also checks that the advised `round_seconds` and `max_staleness` give the task its share.
