# K2 Synchronous tasks that fill a fleet miss the share (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** `all-synchronous` gave 0.69 to 0.75. With the fix of [7.273](bug-7.273-round-extended-before-any-grant.md), it gives 0.72 to 0.84 on seeds 100 to 109, and 0.52 on seed 110. The figures below predate that fix.
- **Cause:** no lease can start in the last part of a round, so a job's slots fall to none before each seal. Mean shares are often 0.95 or more; the worst window loses by uneven rounds. Jobs in phase leave the same slots idle, and all their lags then sit at the cap, which no longer ranks them.
- **Fix:** only in part, by [delayed rounds](bug-5.4-equal-synchronous-tasks.md) and three further rules. Jobs that fill the fleet are ranked by their windows and real slots. Extensions that separate their seals are rewarded. A lease starts at its last chance on a box, and suspends one with more slack, so three leases can share two slots in a round.
- **Test:** `tests/scheduling/test_synchronous_share.py`, whose three share workloads gave 0.53, 0.87 and 0.82 before. The `synchronous-*` cases and the consortium of `tests/scheduling/test_known_misses.py` are strict expected failures.
- **Cost:** longer rounds and more suspensions on such fleets. Updates rose by up to 3%. One real run of three tasks with leases of 68 s and rounds of 120 s, on overloaded cores at three times the speed, gave 0.877 where the simulator gives 0.985. On idle cores it gave **0.896**, so the load is not the cause. That run revoked 80 of 743 leases and extended four rounds, and the simulator does neither. Neither run broke another promise. No run at normal speed was completed.

## What still misses

All figures are simulated worst shares, before and after the three rules. No tuning used these seeds. The means limit each share to 0.93.

| Workloads | Pass | Mean |
| --- | --- | --- |
| 60 with 1 to 6 equal tasks on 60 boxes | 34, then 35 | 0.867, then 0.889 |
| 60 "mixed" ones with 2 to 7 unequal tasks, most of them synchronous, and dropouts | 26, then 33 | 0.873, then 0.898 |
| 10 variations of 5.4 | 4, then 4 | 0.817, then 0.856 |
| 20 with one or two tasks, mostly with rounds that do not divide 600 s | 16, then 16 | 0.904, then 0.905 |
| 40 at `max_leases` | 20, then 19 | 0.880, then 0.884 |

**Three of those 190 passed before and now miss:** 0.932 to 0.885, 0.911 to 0.899 and 0.910 to 0.899. The three that earlier fixes had cost most rose from 0.53, 0.888 and 0.882 to over 0.90.

**`all-synchronous` fell from 0.700 to 0.479 on seed 102**, while seeds 100 and 101 rose from 0.661 and 0.668. Its worst task has leases of nearly a round, so it can start them only in slots that other long leases free at
their seals. Once it is out of phase with those, it stays behind. Without the reward for separating seals, the three seeds give 0.73, 0.74 and 0.76, but 10 variations of 5.4 fall from a mean of 0.856 to 0.831, and two of 31
equal-task workloads from over 0.90 to 0.85 and 0.81. Withholding the reward only while a job's mean lease takes over 75% of its round left seed 102 at 0.51.

The follow-up tester, a model, compared fresh seeds with `92ef98a`. Of 40 equal-task, 40 mixed and 40 `max_leases` workloads, 24, 18 and 1 passed there, and 32, 28 and 27 pass now. None that passed misses.
The three workloads above were not kept, so they have no test, and their shares at `92ef98a` are unknown. **On seeds 102 to 108 of `all-synchronous`, the mean fell from 0.739 at `92ef98a` to 0.686.**
On seed 102, the worst task extends its first round to 433 s, while the other tasks with rounds of 300 s seal on time. These conditions for the reward were tried, and none is in the scheduler:

| No reward while any contended job | `all-synchronous` | 40 mixed and 40 equal-task workloads |
| --- | --- | --- |
| Has another `round_seconds` | Mean 0.743, and 0.76 on seed 102, but seed 106 fell from 0.63 to 0.58 | One mixed workload fell from 0.911 to 0.889 |
| Needs over 75% of its boxes | 0.77 on seed 102 | Three fewer pass |
| Has leases over 80% of its round | Mean 0.681, and 0.51 on seed 102 | The same passes and means |

## Designs that failed

The first seven predate the three rules, and their means limit each share to 0.70 to 0.94.

| Design | Result |
| --- | --- |
| Lengthening a round to the next divisor of 600 s, where the boxes suffice | Mixed: 3 pass, mean 0.821 |
| A priority from each job's own forecast of its next 60 windows | Mixed: 2 pass, mean 0.827; with the divisor 3 and 0.837. A simulation took half as long again. |
| Adding the round's missing device time to the projected lag, with a higher cap | Mixed: 3 pass, mean 0.819 |
| Starting a round with the length of the last one | 5.4 with jitter: 0.80 to 0.89 |
| Extending unequal jobs together | Mixed: single workloads fell to 0.53 |
| Extending a round whatever other jobs need | `all-synchronous` fell to 0.60 to 0.73. `_blocks_round` now prevents that. |
| Phases 50 s apart with rounds of 200 s, set by hand | 5.4 with any `speed_sigma` up to 0.2: 0.82 to 0.88. In the run that we read, the first windows lost while the phases moved apart. |
| No revocations for jobs that fill the fleet | 18 equal-task workloads fell from a mean of 0.831 to 0.813. |
| Pacing every synchronous job at its entitlement until its last starts | One task with rounds of 240 s rose from 0.84 to 0.88. Of 28 similar workloads no more passed, and updates fell by 5%. |
| Margins of 1.05 in place of 1.15 for suspending a synchronous lease | 40 equal-task workloads: 21 pass in place of 23. |
| At `max_leases`, extending the round to whole leases, and giving the last ones to boxes that end them near the seal | 35 of 60 pass in place of 30. The scheduler passes 33 without it. |
| At `max_leases`, also doubling every round | 38 of 60, with a mean of 0.902, but half as many versions even where the share was kept. |

## What to try next

A fluid linear program over start times, with rounds fixed and no dropouts, reached 0.94 to 1.12 on the mixed workloads and 0.98 on `all-synchronous`. It pools the slots of
similar boxes and fixes each lease's time, so it is an estimate and no proof either way. It gave 0.67 to 0.86 for three tasks that need every box, which therefore need different phases.

1. Separate the phases in the first round. They now take two or three, and many worst windows start at 0 s.
2. Keep jobs whose leases nearly fill their rounds in phase with each other. Judge that by the eligible boxes, since the mean lease counts only those that a job got.
3. Plan all synchronous jobs' starts jointly, per class of boxes, and let `count_slots` follow that plan.

A second follow-up tester, a model, ran real clusters on overloaded cores. 5.4 gave 0.953, 0.958 and 0.913. With dropouts, two failovers and 30% of the boxes disconnected, it gave 0.861, against 0.883 simulated, and no round exceeded 1.5 times `round_seconds`. When every box vanished during an extension, the rounds were sealed 18 s later, as the worker dropped the boxes.

## The offline schedules

The rounds developer, a model, [narrowed the misses at `max_leases`](../whole-rounds.md). Long leases on very unequal boxes still miss there, and so do most such tasks beside others.

[The schedules](../share-bounds.md#schedules) of contended tasks did not carry over. The columns are the three `synchronous-*` cases on unequal boxes, on less unequal ones and needing every box, then 24 workloads of 2 to 6 tasks with one `round_seconds`.

| Rounds, with the present dispatcher | Unequal | Less unequal | Every box | Pass, mean |
| --- | --- | --- | --- | --- |
| The scheduler's | 0.825 | 0.793 | 0.834 | 12, 0.873 |
| By hand: 200 s, seals 50 s apart | 0.899 | 0.923 | | |
| By hand: in phase, of 130, 135 and 140 s | | | 0.693, 0.871, 0.921 | |
| Contended jobs' seals spread evenly over 1.08 rounds, without other extensions | 0.858 | 0.785 | 0.871 | 12, 0.875 |
| Spread over one round, with the other extensions | 0.837 | 0.809 | 0.898 | 14, 0.881 |
| All jobs that fill the fleet spread over 1.1 rounds, without other extensions | 0.872 | 0.922 | 0.854 | 13, 0.879 |
| Those spread over one round, with the other extensions | 0.867 | 0.898 | 0.898 | 14, 0.882 |

None is in the scheduler: each gained at most two passes, and the last took one workload from 0.897 to 0.802. Spreading helps the less unequal case only if it starts in the first round, before any speed is measured and so before a job counts as contended.
