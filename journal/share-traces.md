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
