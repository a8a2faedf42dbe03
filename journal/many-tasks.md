# One leader with 1,000 tasks

## Problem

The leader's cost had a part for each lease and a part for each job, and the second was hidden twice: the workloads had at most
140 tasks, and the mock fleet's sums had no origins, norms or scalars, so the leader skipped work that every real update causes.
With the mock corrected, 40,000 boxes and 1,000 tasks kept a leader at 60% of a core, and it accepted about 3 submissions a second.

Unless stated, figures are single runs of `benchmarks/leader_cost.py --gateways` on three cores of a shared machine at a load
average of up to 127. Shares of the leader's time are from a sampler on `SIGALRM`, and are steadier than seconds.

## Passes over all jobs

Two designs were open: index every pass by the jobs that changed, or run the same pass less often. An index needs a mark at every
change that can affect it, and a missing mark is a task that never advances. So a pass stays a pass, and its interval grows with
the jobs beyond 32, up to a bound. Small clusters decide exactly as before.

| Share of the leader's time, with 40,000 boxes and 1,000 tasks | Before | After |
| --- | --- | --- |
| Deadlines for the gateways, now also sent as changes | 12% | 1.5% |
| The credits' refresh | 7.3% | Under 1.1% |
| The clock's step | 5.8% | 3.6% |
| Samples of the shares | 4.9% | 1.1% |
| Routers and the ranking of reducers, now lazy | 1.4% | Under 1.1% |
| The scheduler's refresh, of which only the addition of jobs is spaced | 9.5% | **10.5%** |

## Passes over all boxes

| Change | Its own gain |
| --- | --- |
| Panels, site rules and revocations read NumPy columns of the boxes | Panel selection fell from 9% to 1.6% of a simulation of 12,000 boxes. With 1,200 boxes, 23.3 to 17.9 s, with the same history. |
| A panel's review reads those columns too | 30.8 to 23.3 s, with the same history. The review twice a second is still about 30% of a run with panels. |
| A new leader indexes the boxes' expiry 2,000 at a time | Starting an epoch at 40,000 boxes went from 0.23 s to under 0.01 s. |
| The virtual worker answers inventories | The repair scan had been 7% of the simulation. |
| The lag's interpolation uses scalars | 3.8 to 2.2 µs a call. |

Several scans that looked costly on paper were under 1% of the profile, and stay: finding a round by its ID, the test for a
premature sum, retirement, and repeated orders. The medians of norms are 3%, and hints 4%.

## Submissions

We expected the entitlement's solver to be the limit. It was the event loop: a request takes many turns, and each waited for a
planning step of 20 ms. A step of revocations or of empty visits even ignored that limit.

| 1,000 submissions into 12,000 boxes | Result |
| --- | --- |
| The list of storage targets needs no commit, and the planner pauses half of the time during writes | 733 in 56 s |
| Steps of 4 ms during writes instead, within a budget that sustained writes exhaust | 912 in 56 s |
| Every step obeys its time limit | 35.0 s |
| Only the added jobs are evaluated against the groups of boxes, and the forecast is cheaper | 23.8 s, on a quieter machine |
| No displacement during a burst | Not built: it changes the policy's decisions. |

## Takeover

A follower waited up to 3 s, in proportion to the snapshot's time and the leader's recent delays, because a silent leader might
only be busy. But a killed process closes its port, and a busy one does not. So the follower now probes the port, and waits
longer only if it accepts. A relay accepts every connection, so the probe also starts a TLS handshake. Writing snapshots in a forked
child and standby links to followers were not built: followers already encode in rotation, and the links are a small part of the pause.

With 80,000 boxes on three cores the followers, which shared one core with etcd, were 7 s behind, and the pause was **8.8** s: a takeover
needs followers that keep up.

## Result

Three alternating runs on an otherwise idle machine of 32 cores, with the four cases side by side. `65103c3b` also has the cells, and
other changes to leases.

| | `d4a430c2` | `65103c3b` |
| --- | --- | --- |
| Pause after a kill at 120,000 boxes, s | 3.7, 3.1, 2.3 | 1.8, 1.6, 2.0 |
| The same at 40,000 | 2.0, 1.7, 1.7 | 1.1, 1.3, 1.3 |
| 140 submissions into 120,000 boxes, s | 23.3, 19.8, 18.1 | 4.3, 5.8, 4.8 |
| 1,000 submissions into 12,000 boxes, s | Over 87 | 26.2, 32.5, 24.8 |
| The same into 40,000 | Over 87 | 24.6, 34.1, 22.5 |
| CPU per lease at 120,000 boxes, µs | 242, 192, 197 | 205, 208, 209 |
| The same at 40,000 | 338, 287, 296 | 302, 304, 298 |
| Fill to 95% at 120,000 boxes, s | Over 44, 38.6, 38.4 | 41.3, over 44, 44.0 |
| The same at 40,000 | 13.5, 11.4, 10.4 | 15.5, 15.3, 14.7 |

With 140 tasks a lease is no cheaper, and the first fill is 4 s slower at 40,000 boxes, about as long as the submissions that now precede it.

## The state's size

A task's 1,000 version records took 2 MB on every coordinator. All but the last 32 to 81 now move to blobs, which backups, repair
and `task recover` treat like any other. A record that can still change, or that explains a loss, stays. An ended task keeps its
recent records, so there is still a limit of 10,000 tasks in all.

## The checker

Twelve overlapping datasets make thousands of classes of boxes, and the checker's linear program has a column for each pair of a
class and a task.

| One solution | 3,000 boxes | 12,000 boxes |
| --- | --- | --- |
| Simplex | Over 30 s | |
| Interior point | 2 s | 4 to 5 s |
| Interior point, with shared columns for interchangeable tasks | | 0.5 to 2 s |

Shared columns drop each member's own limits, so a solution counts only if it can be divided among the members. The throughput bound
merges classes beyond 50,000 pairs. The lease gap reads only boxes with a free slot: 16.8 to 1.3 s. A report for 12,000 boxes and 200 tasks
now takes 41 s. With 1,500 boxes and 60 tasks it went from 100 s to 19 to 30 s, with the same verdicts, a worst share of 0.826065
against 0.826064, and a bound of 1,534.5 against 1,534.6. On 600 random fleets the entitlements agree within 10⁻⁴.

## What remains

A mass end of sessions is one command for each worker, and once held a starved leader of 40,000 boxes for 6.7 s. [national.md](national.md) continues from here.
