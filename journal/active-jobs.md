# An index of the active jobs

A leader with 8,000 ended tasks and no work used 23% of a core ([16.81](bugs/bug-16.81-saturated-leader-at-the-limits.md)). The passes skipped dormant jobs, but only by testing each one.
With 1,990 running tasks and reads, `list_active_jobs` had 21% of the leader's samples, and `record_result`, which called it for each publication, 18%. `find_complete_rounds` had 5%, and `plan_delays` 4%.

## Options

- **A cached list** is rebuilt from all jobs after each submission, end or review of an ended task. Not built.
- **A second dictionary in the state** changes the stored format, and the order in which a resumed job's rounds get their IDs. Not built.
- **A derived index** was chosen. `core/active_jobs.py` keeps each job's position in `jobs`, and sorts the active ones after an addition. The scheduler sorts them by its own order.

Nine seeded simulations with random pauses, cancellations and resumptions, three of them with two cells, logged the same 83,720 commands before and after.

## Figures

Executed lines for each further task, from `leadership/test_many_tasks.py`:

| Step | Before | After |
| --- | --- | --- |
| 3 s of planning, for an ended task | 101 | Under 0.5 |
| 2 s with a restart of the plan, for an ended task | 69 | Under 0.5 |
| A submission, a forecast and the count of leases, for an ended task | 3, 2 and 3 | Under 0.5 |
| An aggregation's result, for a running task | 4 | Under 0.5 |
| 3 s of planning, for a running task without boxes | 1,363 | Hardly fewer |

CPU seconds of a controller without sockets, with 8,000 ended tasks, one box and four plans a second. The three runs alternated, on a busy machine.

| Step | Before | After |
| --- | --- | --- |
| 30 s with one running task | 3.07 to 3.40 | 0.13 to 0.16 |
| 20 s with 1,120 further tasks without boxes | 3.88 to 4.33 | 2.19 to 2.36 |
| Their submissions, and 280 forecasts | 5.83 to 8.64 | 5.91 to 7.36 |

The wrong guess was that submissions would gain. `sort_by_submission` still reads every task's name, in C, and the count of active tasks and the forecast visit the running ones.

Real processes had 8,000 ended tasks, 8,000 blobs, 1,990 running tasks and 1,000 boxes. Each figure is from one run. Other programs shared the cores, more so in the second run, so the wall times do not compare.

| Figure | Before | After |
| --- | --- | --- |
| The leader's use of a core, before the submissions | 23% | 4% |
| The time for the submissions | 92 s | 188 s |
| The cores' use just after them | 64 to 70% | 90 to 98% |
| Another tenant's receipts, with 100 reads a second | 91 of 153 | 130 of 159 |
| All receipts a second, with those reads | 70 | 66 |
| The slowest `pause`, with those reads | 3.4 s | 3.8 s |

Neither run repeated the collapse to 7%, in which the leader had only 40% of a core. Both refused most reads.

## What remains

After the change, `Scheduler._refresh` has 23% of the leader's samples, the search of idle boxes 15%, the review of the rounds 13% and the clock 8%. All grow with the running tasks.
The scheduler's sample every 10 s, a compaction's result, a scan for repairs and a cell's reports still visit the ended tasks' jobs.

## Spacing the refreshes

With over 256 running jobs, a refresh skips those that no online box offers. It updates an asynchronous job eight times in a lease or a round, and at least every 5 s.
The sample every 10 s, and each new solution, still update all. Up to 256 jobs, every decision is as before.

| Figure | Before | After |
| --- | --- | --- |
| Lines in 3 s of planning, for a task without boxes | 1,342 | 538 |
| CPU seconds of three simulations with 300 tasks | 66, 62 and 63 | 54, 59 and 57 |
| Their worst shares | 0.941, 0.939 and 0.943 | 0.939, 0.937 and 0.943 |
| Their mean worst shares | 0.989, 0.990 and 0.991 | 0.989, 0.991 and 0.991 |
| `_refresh` in the leader's samples, with 1,990 tasks and reads | 18% | 15% |
| Another tenant's receipts in that run | 110 of 115 | 100 of 115 |
| The cores' use in that run | 61 to 72% | 67 to 79% |

So the real runs, one of each, show no gain in receipts, and the second misses 90%. A task was paused and resumed every 5 s in them, which restarts the plan and updates every job.
They lost their receipts in gaps of up to 7 and 9 s, whose cause is not established.

The remaining lines are mostly the clock's and the reviews'. An index of the jobs that time cannot change would skip them, but `advance_round` had only 3% of the samples,
and one missed invalidation would make replicas differ. It was not built.
