# K2 Synchronous tasks that fill a fleet miss the share (open)

- **Found by:** the developers of an earlier round, models, in their own measurements.
- **How it showed:** `all-synchronous` gave 0.69 to 0.75. It now gives 0.66 to 0.76 on the same seeds.
- **Cause:** no lease can start in the last part of a round, so a job's slots fall to none before each seal. Mean shares are often 0.95 or more; the worst window loses by uneven rounds.
- **Fix:** only in part, by [delayed rounds](bug-5.4-equal-synchronous-tasks.md). The correction of a synchronous job's lag at its seal also no longer removes what the cap had already removed.
- **Test:** `tests/scheduling/test_known_misses.py`, a strict expected failure: the four `synchronous-*` cases.

## What still misses

All figures are simulated worst shares.

| Workloads | At `92ef98a` | Now |
| --- | --- | --- |
| 40 with 1 to 4 equal tasks on 100 boxes, with random lease and round times; not used in tuning | 18 pass | 24 pass |
| The workload of 5.4 with a `speed_sigma` up to 0.03, dropouts, or submissions up to 3 s apart | 0.40 to 0.57 | 0.75 to 0.95; under half pass |
| The same with a `speed_sigma` of 0.1 or 0.2 | 0.44 to 0.59 | 0.70 to 0.78 |
| 20 "mixed" ones: the workloads of 5.7 with every task synchronous, updates up to 50 MB and rounds that fit | 3 pass; mean 0.805 | 3 pass; mean 0.805 |
| Three tasks that need every box, with leases over half a round | 0.67 to 0.72 | 0.68 to 0.72 |
| One task with leases of 155 s, rounds of 240 s and dropouts | 0.85 | 0.85 |
| One task at `max_leases`, with leases of 55 s and rounds of 100 s | 0.63 | 0.87 |

## Designs that failed

Means limit each share to 0.70 to 0.94.

| Design | Result |
| --- | --- |
| Lengthening a round to the next divisor of 600 s, where the boxes suffice | Mixed: 3 pass, mean 0.821 |
| A priority from each job's own forecast of its next 60 windows | Mixed: 2 pass, mean 0.827; with the divisor 3 and 0.837. A simulation took half as long again. |
| Adding the round's missing device time to the projected lag, with a higher cap | Mixed: 3 pass, mean 0.819 |
| Starting a round with the length of the last one | 5.4 with jitter: 0.80 to 0.89 |
| Extending unequal jobs together | Mixed: single workloads fell to 0.53 |
| Extending a round whatever other jobs need | `all-synchronous` fell to 0.60 to 0.73. `_blocks_round` now prevents that. |
| Phases 50 s apart with rounds of 200 s, set by hand | 5.4 with any `speed_sigma` up to 0.2: 0.82 to 0.88. In the run that we read, the first windows lost while the phases moved apart. |

## Designs that help but do not suffice

The scheduler has neither. [The patch](bug-K2-seal-separation.patch) applies to `a14b566`; it has no tests, and the generated sweeps were not run with it. The entitlement assumes that a box's time is divisible. Jobs in phase leave the same slots idle before their seals, and all their lags then sit at the cap, which no longer ranks them. Some of each set below served for tuning.

| Design | Workloads | Pass | Mean worst share |
| --- | --- | --- | --- |
| Rank jobs that fill the fleet by their uncapped window shortfall and real slots, and reward extensions that separate their seals | 70 with 1 to 6 equal tasks | 36, then 42 | 0.889, then 0.922 |
| The same | 10 variations of 5.4 | 4, then 4 | 0.805, then 0.859 |
| At `max_leases`, if lease times vary, extend the round to whole leases and give the last ones to boxes that end them near the seal | 60 | 30, then 35 | 0.909, then 0.913 |

No workload of these sets that passed then failed. Without its condition on lease times the last design passes 38, but one falls from 0.906 to 0.886.
Starting half of the leases at the opening and the others as late as possible raised 15 mixed workloads from 4 to 8 passes, but lowered the mean worst share of 28 mostly full fleets from 0.823 to 0.803.

## What to try next

A fluid linear program over start times, with rounds fixed and no dropouts, reached 0.94 to 1.12 on the mixed workloads and 0.98 on `all-synchronous`. It pools the slots of
similar boxes and fixes each lease's time, so it is an estimate and no proof either way. It gave 0.67 to 0.86 for three tasks that need every box, which therefore need different phases.

1. Move the phases of jobs apart over several rounds, and hold them with a period that divides 600 s.
2. Plan all synchronous jobs' starts jointly, per class of boxes, and let `count_slots` follow that plan.
3. For a task that needs every box, start half of the leases at the opening and end the others at the seal. The program gives 0.96 for the single task above.
