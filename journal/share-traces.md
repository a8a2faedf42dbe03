# Misses of the share, traced to their decisions

Tuning had levelled off, so we printed each missing job's slots, lag and rivals through its worst window, and followed single boxes. All shares are simulated unless stated.
Seeds 20000 to 20099, with and without suspension, supplied the misses.

## Causes

| Decision | Change | Its own gain |
| --- | --- | --- |
| A job with fewer boxes than `min_updates` uses each box once. Soon only contested boxes remained for it, and it starved the jobs there. | It yields, with a lag of 5 s at most. Offline boxes count, since the promise covers a task that waits for them. | Seed 20062: 0.79 to 0.94. Seed 74: 0.84 to 0.93. Seed 40: 0.887 to 0.915. |
| A starving job displaced leases by their grace periods. The next decision ignored those, resumed the leases, and left the new one suspended. | Both decisions count the grace periods. | Seed 20023: 0.844 to 0.928. Nine workloads on slow links: two rose above 0.90 and one fell under it. |
| A job learned nothing until a lease finished. Its expired leases were void, so it was repaid without end. | Overdue leases bound its training time from below. | Ten workloads: 6 to 10 passes, and the least share from 0.80 to 0.915. |
| A job at `max_leases` was suspended at any lag. | Not above its floor. | Its own share on eight seeds: 5 to 8 passes. That of all tasks rose by 0.004. |
| Discards beyond 5% of a window were never repaid, even beside jobs with a surplus. | They raise the lag to 20 s at most, and the budget is gone. | 0.886 to 0.933 in one of 20 workloads |

`scheduling/` grew by 75 lines.

## Results

No tuning used these workloads, though the misdeclared and extreme ones share their seeds' numbers with those that were traced. Each cell has the figure before and after.

| Workloads | Number | Pass | Mean `worst_share` | Median `worst_useful_share` | `updates_per_hour` |
| --- | --- | --- | --- | --- | --- |
| Generated, from seed 21000 | 96 | 94, 96 | 0.941, 0.944 | 0.833, 0.836 | 1000, 1000 |
| Without suspension, from 21000 | 50 | 47, 49 | 0.927, 0.937 | 0.809, 0.814 | 963, 965 |
| Beside a tenant that trains 4 times as long, from 20000 | 36 | 35, 36 | 0.947, 0.948 | 0.879, 0.899 | 612, 618 |
| `all-synchronous`, from 200 | 11 | 0, 0 | 0.835, 0.835 | 0.791, 0.791 | 1906, 1906 |
| Extreme, from 20000 | 50 | 22, 21 | 0.847, 0.852 | 0.738, 0.720 | 384, 385 |
| A 200 MB task on slow, throttled links | 30 | 20, 20 | 0.863, 0.864 | 0.794, 0.794 | 837, 839 |

Extreme seed 20015 fell from 0.943 to 0.852: a lease stayed suspended into its grace period, and expired on a throttled link. Seed 20046 fell from 0.900 to 0.887.
Counting the grace periods only for jobs at `max_leases` restored both, but left generated seed 20059 at 0.895. `consortium` now gives 49,187 updates an hour, and 104,039 with `quantized`.

| On real processes, one run each | Before | After |
| --- | --- | --- |
| Two tasks on scarce boxes, beside one that cannot publish | 0.787 | 0.934 |
| One task that is owed all of those boxes all the time, where the simulator gives 0.92 | 0.726 | 0.848, and 0.855 at a lower speed |
| Beside a task whose leases never finish | 0.886 | 0.917 |
| A task at `max_leases` beside synchronous ones | Not run | 0.925 |
| Beside a task that is changed every 30 s | Not run | 0.925 |
| `large-task-on-slow-links` | 0.878 | 0.883 |

## What failed

| Design | Result |
| --- | --- |
| A limit of 16 s or 8 s for the job that cannot publish | Seed 74 gave 0.897 and 0.922, against 0.934 |
| A limit of 5 s even while no other job lags | It collected 15 of 20 updates from a fleet that was still enrolling |
| Only marking the job with overdue leases as understated | 0.777. Not repaying it too gave 0.905, but it never published. |
| Raising its estimate in steps of two | 3 of 10 passed, since new leases seemed to fit |
| Revoking its leases without a backoff | A hung trainer's neighbour published 49 versions in place of 108 |
| Never suspending a job at `max_leases` that has any lag | Mean 0.900 against 0.911: the synchronous jobs lose |
| Dropping that job's extra lag of 5 s | Mean 0.907 |
| Without suspension, a lag above the median lasts three times as long | 4 of 16 marginal workloads pass, against 5 |
| There, windows that have ended need only 0.91 for a revocation | 5 of 16 |
| There, a box waits longer for a job under its floor | 3 of 16. Even the favoured job lost. |
| On slow links, a larger margin before a surplus lease blocks a job's next version | Two of ten fell under 0.90, and none rose above it |
| There, no grants while 30% of a job's slots are suspended | 1 of 9 passes, against 2 |

**Wrong guess:** that seeds 40 and 74 were lost to packing and to a raised weight, as their tests' names say.

## Leads

- **A periodic job that cannot reach its target loses its pacing.** Its lag reaches the cap, so it starts every box at the round's opening, which lowers its worst window further.
  Pacing regardless of the lag raised a lone task with rounds of 240 s from 0.807 and 0.881 to 0.894 and 0.935. Beside other synchronous tasks it cost 0.017, so it needs a test for a fleet with room.
- **`uplink_limit` is too low after concurrent uploads.** It was 1.5 Mbit/s on links that had 5.8, because a small lease measures only its part. In one workload 17 leases that it predicted to be late finished.
- **Most large misses without suspension have a job that needs over 80% of its boxes in each round,** often after a change of weights, beside leases that last several of its rounds. They give 0.73 to 0.77, and we have no bound for them.
