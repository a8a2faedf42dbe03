# Training times for each box and task

## Problem

A lease's training time was its task's median times one slowdown for the box, and a first report was divided by the task's
*declared* time. So one task's error became a property of the box. A later task got 0.40 to 0.60 beside a task that was
wrong by 4 to 7 times (bug 7.380), and a hung trainer lengthened every task's leases. Two corrections after the
fact had each moved the miss to other workloads.

## Options

| Option | Outcome |
| --- | --- |
| A matrix of boxes by tasks | Not built. 60 million entries at 300,000 boxes and 200 tasks, and each task would lose a lease on each slow box. |
| Correct the median from the first reports | Rejected on paper. Fast boxes report first: with a sigma of 0.3, the first of 200 has 0.45 of the median. |
| Own times, and a slowdown only once two tasks agree | Every case of 7.380 passed. `all-synchronous` had a mean worst share of 0.715 on 8 seeds, against 0.797. |
| The same, and a first report within 1.6 times the declaration sets the slowdown | 0.807. But an error of 1.5 times would stay in the box. |
| **The same, but read against that task's present median** | Chosen. 0.725. A wrong declaration leaves the box as soon as the median corrects it. |

**Wrong guess:** that those three means differed by the quality of the estimates, and then by a task's selection of fast
boxes. On the seed with the largest difference, 0.86 against 0.44, the last two designs had the same mean error of the
estimates: 7% at 100 s, 1.5% at 200 s, and none from 400 s. The short window began at 993 s. That workload is chaotic,
and 8 seeds resolve about 0.04.

The median is the value nearest to the declaration within two standard deviations of the median's rank, with unfinished and
expired leases ranked last. A truthful task therefore keeps exactly its declared time. Its histogram has bins of 1%.

A box keeps only the times that its slowdown does not explain within 2%. The fleet keeps about 600,000, at least two on each
box, and a snapshot at most 50,000.

## Results

On seeds that were not used for tuning. Each cell has the value before and after. The shares are medians over the workloads.

| Workloads | Keep 0.90 | `worst_share` | `worst_useful_share` | `updates_per_hour` |
| --- | --- | --- | --- | --- |
| Generated, 9100-9139 | 40, 40 | 0.949, 0.949 | 0.865, 0.860 | 1,188, 1,189 |
| Without suspension, 9100-9129 | 28, 28 | 0.942, 0.944 | 0.818, 0.842 | 1,189, 1,188 |
| Extreme, 9200-9229 | 11, 10 | 0.855, 0.857 | 0.764, 0.729 | 353, 345 |
| `all-synchronous`, 120-123 | 0, 0 | 0.776, 0.795 | 0.731, 0.758 | 1,917, 1,902 |
| The others, if a tenant takes 4 times as long, 9100-9119 | 20, 19 | 0.938, 0.938 | 0.841, 0.874 | 758, 708 |
| Likewise, a quarter as long | 20, 20 | 0.947, 0.948 | 0.884, 0.897 | 1,550, 1,556 |

`updates_per_hour` includes the misdeclared tasks. The generated workloads start most tasks together on most boxes, so they
hardly had the bug, and the gain is in the late arrivals of bug 7.380. Of seeds 6000 to 6099, 97 keep the share: 6042 fell from
0.904 to 0.897.

## Hung trainers

Separate estimates alone bounded a hung task's leases at 600 s, but it still held two thirds of a box that cannot suspend.
A fixed limit on leases had already failed, because it stops a trainer that is merely slow. The limit is now the task's own
share: beyond it, a starving task revokes a lease that has run 3 times as long as the task's finished ones.

- Without a backoff, the hung task took the idle slot again at once, and the other published 2 versions in 44 s instead of 8.
- Without an allowance for `slow_import`, imports of 60 s were revoked at 42 s forever.
- With separate estimates, two tasks with slow imports revoked each other's leases although one had 2.5 times its share. A job whose surplus covers the wait now revokes nothing.

## Understated jobs yield

Right estimates do not make an understated job harmless. Beside a tenant that takes 4 times as long, seeds 11009 and 11012 gave 0.895 and 0.886, against 0.948 and 0.941 without the error.
In the second, leases of 361 s had a limit of 360 s. Their job could use only its fast boxes, lagged 72 s for good, and outranked a task that needs each of those boxes in each round.
Its leases had no slack, so they held 1,101 of the 1,252 sampled boxes on which that task's lease was suspended.

The rule: while a correctly declared job lags, a job that trains over twice as long as it declares is never under its floor, and a starving job may revoke its leases.

| Rule | 11009 | 11012 |
| --- | --- | --- |
| None | 0.895 | 0.886 |
| Its lag beyond 16 s counts in the ratio of declared to measured time | 0.864 | 0.891 |
| Likewise beyond 5 s | 0.895 | 0.878 |
| It displaces no lease of a job that lags | 0.877 | 0.885 |
| The ratio beyond 16 s, and revocation | 0.888 | 0.920 |
| Only a limit of 16 s on its lag | 0.939 | 0.878 |
| That limit, and revocation | 0.937 | 0.930 |
| **Both, only while another job lags 5 s, and while it has 1/k of its entitlement** | 0.936 | 0.933 |
| Likewise, with 16 s for 5 s | 0.888 | 0.928 |

**Wrong guess:** that its priority was the whole cause. Each half of the rule repairs one seed.

The first condition leaves a fleet unchanged in which every task is slower than declared. The second, for a job that takes k times as long, keeps a neighbour that always lags from stopping it.

Seeds 12000 to 12035 were not used for tuning. The shares are means, and the updates geometric means of a run's count.

| | Before | After |
| --- | --- | --- |
| Workloads in which the other tenants keep 0.90 | 30 of 36 | 35 of 36 |
| Their least share | 0.644 | 0.897 |
| Their worst share; worst useful share; updates | 0.925; 0.816; 6,120 | 0.943; 0.837; 6,151 |
| The understating tenant: mean of its tasks' worst shares; updates | 0.844; 1,101 | 0.799; 1,060 |

The remaining miss, seed 12034, gets 0.914 without the error, and its cause was not examined. Seeds 11000 to 11019 rose from 18 to 20 of 20, with a least share of 0.932. Of 12 workloads of two tasks on 30 boxes, the neighbour kept its share in 2 and now does in 11.
There the understated task's share falls as far as 0.11, and it loses up to 42% of its updates. The twelfth is [open](bugs/bug-7.390-understated-task-takes-a-share.md).

No job of `consortium` at a tenth of the fleet ever yields, with native or `quantized` updates, so its schedule is unchanged. The rule takes 0.1% of that simulation's CPU time.

## Repeated changes

The least shares over 20 seeds, which served for tuning. The first task is changed 4 times, or every 20 to 100 s without end.

| Rule | 4 changes: the task | 4 changes: the others | Without end: the others |
| --- | --- | --- | --- |
| **Repay up to 5% of a window, then charge** | 0.860, and 18 keep 0.90 | 0.933 | 0.937 |
| Repay all, and count at most 16 s of its lag | 0.862, and 17 | 0.930 | 0.928 |
| Likewise, 24 s | 0.862, and 19 | 0.927 | 0.920 |

The limit on the lag was built and reverted. The seed that it gained was lost again with the next change of the estimates,
and it moves more of the cost to the others. The present rule already leaves them their shares.

On 20 new seeds the others kept theirs in every run: at least 0.925 beside 4 changes, and 0.920 beside endless ones. With 4 changes the task itself missed once, with 0.893.

## Tests that one seed decided

Three staggered synchronous tasks kept the share on their test's seed, but on only 3 of 12 seeds, with a mean of 0.866.
They now keep it on 2, with a mean of 0.859, and the test takes all 12.

Long leases that arrive on boxes without suspension kept it on 5 of 8 seeds, with a mean of 0.888. They now keep it on 3, with
a mean of 0.893, and their test takes all 8.
