# 7.380 An understated task on a minority of the boxes keeps a later task off them

**Finder.** The follow-up tester of 7.367, a model.

**How it showed.** On a real cluster at `time_scale = 8`, with dropouts and a killed leader, a task declared `train_seconds = 30` and
took 200 s on 27 of 60 boxes. Another tenant's later task, with a correct 200 and all 60 boxes, got 0.57 in every window of 900 s,
although slots were idle. With `max_staleness = 0` it got 0.53 and 0.54, and 0.99 beside a correct task. Changing the first
task's `train_seconds` when the second arrived gave 0.97.

**Cause.** That of 7.367: the first task's error stays in its boxes' slowdowns. That fix reads the median of the new task's boxes,
which a minority does not move. The new task gets no lease there, so nothing corrects them. It is no regression: four simulated
cases with 40% of the boxes give the same shares at `7e2f9ce`. An overstated first task gave a synchronous one 0.88 at both commits.

**The reverted fix** (b088b60; see the follow-up below). Each job samples the boxes that it measured first. If there are at least 3, and the lower confidence bound of their median
slowdown exceeds 1.5, the job keeps its own slowdown for each box, and the shared one is divided by the median. From then on, a slower
report of that job, or from those boxes, changes only the reporting job's slowdown. Until that condition holds, no decision changes.
The per-job slowdowns are saved in a new optional field, and expire with the box's speed. The sample is not saved.

**Results.** The real case with `max_staleness = 0` gave 0.97 to 0.99, in one run. Simulated, with a synchronous later task:

| Case | Before | After |
| --- | --- | --- |
| One task, understated 6.7 times, on 40% of 60 boxes | 0.59 | 0.99 |
| Two such tasks | 0.59 | 0.95 |
| Two such tasks on all boxes | 0.97 | 0.95 |
| The later task arrives before the first report, 12 seeds | 0.84 to 0.95 | 0.93 to 1.01 |
| 3 of 8 boxes | 0.62 | 1.00 |
| 2 of 5 boxes | 0.60 | 0.60 |

The condition never held in 158 of the 317 generated, hard and extreme workloads of the sweeps, mostly those with the fewest boxes,
so their schedules are unchanged. There was no time for the others, or for the 400 plain workloads.

**Cost.** If a task runs only on boxes that really are slow, each other task may lose one lease on each of them. With 40% of the boxes
3 times slower, a later task's share fell from 1.20 to 1.09, and a shorter one's from 1.77 to 1.50. None of 8 such cases fell below 0.90 as a result.

**Failed attempts.** One private factor per box, for its first job only, lowered the case of two understated tasks on all boxes to 0.68.
Correcting only boxes that no other job had measured gave 0.87 when both were understated 2 times. Moving the median into the job's
training time was rejected on paper: three stalled boxes would keep the job off all others, and that estimate never expires.

**Not covered by that fix.** One or two slow reports look the same as one or two slow boxes. Acting on them would change the schedules of truthful
workloads. The overstated first task (0.88) is not addressed.

**Test.** `tests/scheduling/test_understated_training.py`. The seven cases marked `MINORITY_MISS` are strict expected failures.

**The overstated task.** A later tester, a model, simulated a first task that takes 200 s on 40% of 60 boxes. With a declared 850 s,
the later synchronous task got 0.40, and 0.84 with dropouts and unequal speeds. It kept its share with 400 or 600 s, or if the first task had all boxes.
The overstated task itself got 0.67 to 0.71. 7e2f9ce and 92ef98a give the same 0.40 and 0.67. The cause was not examined, no real cluster was run, and no fix was attempted.
`test_tasks_keep_their_shares_with_an_overstated_task` has both strict expected failures, and passes with a correct declaration.

## Follow-up: the fix was reverted

A follow-up tester, a model, found workloads that keep their share without b088b60 and miss it with it. The shares are those of a later synchronous task.

| Case | Run | Without | With |
| --- | --- | --- | --- |
| 40 boxes. An understated task has all of them, and its `min_updates` is changed while 16 are offline for 400 s. | Real; twice with the fix, once without | 1.00 | 0.60 |
| The same without the change | Real, once | Not run | 1.00 |
| The same with a leader kill instead of the change | Real, once each | 1.00 | 1.00 |
| A similar outage and leader kill, with 60 boxes | Simulated | 1.03 | 0.62 |
| 8 boxes. One understated task has 2, and a second then has all. | Real, twice each | 0.99 | 0.75 |
| The same with 5 boxes | Simulated | 1.00 | 0.60 |
| 8 boxes. The leader is killed during an understated task's first reports. | Simulated, 8 cases | 0.99 to 1.05 | 0.71 to 0.89 in 6 |
| A similar leader kill | Real, once each | 0.99 | 0.99 |

**Cause.** The correction of 7.367 relies on most boxes appearing equally slow. The fix resets the shared slowdown of most boxes, but not of those
that a job does not sample. A changed or reloaded job has an empty sample, a box whose estimate expired never joins it, and two boxes are too few.
Those boxes become a slow minority, which is 7.380 again, in workloads that did not have it.

**Decision.** The new miss is about as large as the old one and is not limited to small fleets, so the old bug was not clearly worse.

**Sweeps, with the fix.** Its condition never held in 128 of the 130 remaining workloads with a previous share of at least 0.90, or in 195 of the 400 plain ones.
The others were not completed after the decision to revert. So the sweeps that ran do not exercise this code.
Splits, resubmission, state saved by the release, and slow sites on real processes were not tested.

**Tests.** `test_new_task_keeps_its_share_if_one_of_two_understated_tasks_has_two_boxes` and
`test_new_task_keeps_its_share_after_a_failover_during_an_understated_tasks_first_reports` fail with b088b60 and pass without it.
Six cases that the fix had passed are now expected failures. The test of its per-job slowdowns was removed with that field.

## Later

Both are fixed by [training times for each box and task](../training-times.md). The overstated task's own 0.67 is a bound: it is owed its boxes all the time, and a round of 300 s has one lease of 200 s.
