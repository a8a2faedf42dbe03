# 7.380 An understated task on a minority of the boxes keeps a later task off them (open for one or two boxes, and for an overstated task)

**Finder.** The follow-up tester of 7.367, a model.

**How it showed.** On a real cluster at `time_scale = 8`, with dropouts and a killed leader, a task declared `train_seconds = 30` and
took 200 s on 27 of 60 boxes. Another tenant's later task, with a correct 200 and all 60 boxes, got 0.57 in every window of 900 s,
although slots were idle. With `max_staleness = 0` it got 0.53 and 0.54, and 0.99 beside a correct task. Changing the first
task's `train_seconds` when the second arrived gave 0.97.

**Cause.** That of 7.367: the first task's error stays in its boxes' slowdowns. That fix reads the median of the new task's boxes,
which a minority does not move. The new task gets no lease there, so nothing corrects them. It is no regression: four simulated
cases with 40% of the boxes give the same shares at `7e2f9ce`. An overstated first task gave a synchronous one 0.88 at both commits.

**Fix.** Each job samples the boxes that it measured first. If there are at least 3, and the lower confidence bound of their median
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

**Still open.** One or two slow reports look the same as one or two slow boxes. Acting on them would change the schedules of truthful
workloads. The overstated first task (0.88) is not addressed.

**Test.** `tests/scheduling/test_understated_training.py`. The case of 5 boxes in
`test_new_task_keeps_its_share_of_a_small_fleet_beside_an_understated_task` is a strict expected failure.

**The overstated task.** A later tester, a model, simulated a first task that takes 200 s on 40% of 60 boxes. With a declared 850 s,
the later synchronous task got 0.40, and 0.84 with dropouts and unequal speeds. It kept its share with 400 or 600 s, or if the first task had all boxes.
The overstated task itself got 0.67 to 0.71. 7e2f9ce and 92ef98a give the same 0.40 and 0.67. The cause was not examined, no real cluster was run, and no fix was attempted.
`test_tasks_keep_their_shares_with_an_overstated_task` has both strict expected failures, and passes with a correct declaration.
