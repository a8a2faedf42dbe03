# `national` at full size, after the redesigns of quotas, active jobs and reads

**The question for separate machines.** `national` has not run at full size since the division of quotas between cells, the index of active jobs and the admission of reads were redesigned.
Does it still keep every promise through its faults and the pause of all tasks? And what causes [9.12](bugs/bug-9.12-quorum-lost-with-300000-boxes.md): an etcd election without a fault, publish lags of 10.5 to 18 s against 10 s, and a share of 0.899 on five coordinators?
One machine does not carry 300,000 boxes. The cluster is that of [the earlier run](full-size-after.md#national-on-five-coordinators): 42 machines of 8 cores.

**The question for a second run.** In the first, the last part of a slow round mostly waited for handshakes between workers. Does a request that takes a released connection instead (16.101) bring the lag under 10 s?
The handshakes are slow only on saturated machines with thousands of boxes each, so the run is repeated on the same central machines. Two small runs beside it test the scripts for `consortium` and for power losses.

## Results

Five coordinators and 14 aggregators at time scale 1.33, as in [the earlier run](full-size-after.md#how-to-repeat-the-runs). Each figure is from one run. Bold figures miss their target. Seconds are real.
The second run is `cc944416` with the fix of [16.101](bugs/bug-16.101-request-waits-for-handshake.md). It had the same central machines, but their speeds had changed: all five coordinators were slower, and most aggregators faster.

| | `9f435180` | `cc944416` | With 16.101 fixed |
| --- | --- | --- | --- |
| Promises | **The share broke** | All kept, over 7,072,533 leases and 965 recomputed versions | All kept, over 7,050,523 and 960 |
| `worst_share`; `worst_useful_share` | **0.899**; 0.849 | 0.922; 0.864 | 0.920; 0.848 |
| Updates a second over the run; the target is 12,600 | **11,826** | **12,189** | **12,227** |
| Receipts a second before the faults | 13,763 | 13,659 | 13,825 |
| Longest lag before the faults; the target is 10 | 4.3 | 3.3 | 5.8 |
| In the reconnection | **11.6** | **10.3** | 9.0 |
| In the kill | **12.0** | **10.4** | 8.4 |
| In the cut-off and the return | **14.3** | **16.7** | 6.7 |
| When all tasks are paused | **18.1** | 7.5 | **11.5** |
| Elections of etcd, or leaders lost, without a fault | None | None | None |
| Reset connections between workers | | 36 | None |

The kill was at 275 to 320 s, and at 283 to 328 s in the second run. The cut-off was at 440 to 485 s. The redesigns caused no regression that these runs show. The share's gain has no isolated cause.

## Why versions are late

The tracer now records each step of a cell's part. We had blamed the faults, but the lags follow the rounds that are due together. Rounds of 120 and 300 workload seconds coincide at 600, which is within the cut-off, and 138 were sealed in 20 s.
The aggregators then use nearly all their cores. A round waits for the last of 11 cells, and these are the means of that cell's steps, for the rounds that were sealed from 450 to 465 s:

| | Seal to the cell | To its order | To the worker | Compaction | To the part | To the root | Mean / longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cc944416`, 68 rounds | 0.2 | 0.3 | 0.3 | 6.0 | 0.3 | 0.1 | 7.2 / 14.7 |
| Fixed, 58 rounds | 0.2 | 0.0 | 0.2 | 1.7 | 0.2 | 0.1 | 2.5 / 4.8 |
| Fixed, the pause, 52 rounds from 540 s | 2.3 | 0.0 | 0.2 | 0.4 | 2.7 | 0.3 | 5.9 / 11.0 |

- **Most slow compactions waited 2 to 6 s for new connections.** That is 16.101. Six parts of one machine also waited 5 to 10 s for their order, probably for its credits.
  The gain is not all the fix's: from 456 to 480 s the aggregators used 6.4 cores and lost 0.7 to other tenants in the first run, and 5.8 and 0.4 in the second. The reconnection saturates them in any run, and there the last compaction fell only from 3.5 s to 2.6 and 3.0 s.
- **The pause's 11.5 s were the cells' leaders.** Every part that took over 8 s was of two cells that one coordinator led, and other tenants took 3.5 of its 8 cores. A leader on the other machines ran 96% of the time in the pause, so there is no reserve.
- **The rate misses its target by 3%.** Grants stay at 12,600 to 12,700 a second from the cut-off on, so the servers keep up. The average includes the first minute, which has few receipts, and the reconnection, in which 12% of the slots have no lease.

## etcd

Neither run had an election without a fault. Four times, a single follower lost its leader for up to a second, and the term did not change.

| Run, s | Evidence | Cause |
| --- | --- | --- |
| First, 354 and 548 | UDP pings between that machine and the leader's took 0.7 and 0.9 s. | The network between the virtual machines |
| Second, 519 | Such pings took 0.5 s, and etcd was busy as described below. | The same, or both |
| Second, 477 | Pings took under 20 ms. Its etcd was nearly idle, answered for its metrics in 20 ms, and had no slow fsync. | Unknown. A stalled TCP stream would fit. |

**Replicas that catch up nearly saturate etcd.** From 514 to 524 s of the second run, the returned node's coordinators were reading their logs. Proposals rose from 170 to 1,150 a second, and the leading member sent 100 to 160 MB/s.
Four members used 1.2 to 1.8 cores, where they usually use 0.6 and have two threads. The fifth had lost 3 cores to other tenants. By the code, a page of up to 3.2 MB is hedged after 0.15 to 0.6 s whatever its size. A hedged read, and each read in the 8 s after it, goes through the Raft log, so every member executes it.
No fix was tried, because it changes the timing of every failover, and needs another run.

**[The earlier election on three coordinators](full-size-after.md#unexplained) probably had that cause.** Commits stopped 4.5 s after a standby began to load. The only follower's etcd then used 1.4 cores, twice its usual load, while pings took under 10 ms.
We first suspected the demotion of the killed node, since a follower sends nothing while it applies a change of members. But commits stopped 28.6 s after the kill, and a demotion needs 30. That run has no metrics of etcd, so the cause is not proven.

## Where the time goes

The second run. [The first tables](where-the-time-goes.md#how-to-read-them) define the columns. One box in 100 is traced.

| | steady | reconnection | kill | restart | cut-off | return | pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From, real s | 98 | 188 | 275 | 320 | 439 | 484 | 541 |
| Receipts a second | 13825 | 9614 | 12083 | 12021 | 14331 | 11352 | 7183 |
| Publish lag as the driver read it, s: half / 90% / last | 2.1 / 4.4 / 5.8 | 2.2 / 6.1 / 9.0 | 4.9 / 6.4 / 8.4 | 1.9 / 2.4 / 3.2 | 3.4 / 4.6 / 6.7 | No version | 6.1 / 9.3 / 11.5 |
| Online slots without a lease, % | 2.0 | 11.7 | 1.5 | 1.1 | 1.3 | 2.2 | 72.6 |

Before the faults, a receipt cost the cells' leaders, followers and workers 0.55, 0.32 and 2.75 ms of CPU. A lease:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | steady | 10,526 | 0.00 | 0.16 / 0.30 / 0.54 / 1.4 | *leader* 100 | *leader* 100 |
|  | reconnection | 10,354 | 0.00 | 0.20 / 0.43 / 1.0 / 3.0 | *leader* 100 | *leader* 100 |
|  | kill | 5,763 | 0.00 | 0.16 / 0.31 / 0.66 / 2.3 | *leader* 100 | *leader* 100 |
|  | cut-off | 5,658 | 0.00 | 0.18 / 0.32 / 0.50 / 0.98 | *leader* 100 | *leader* 100 |
| download | steady | 10,775 | 1.9 | 2.0 / 13.7 / 125 / 180 | sending 99 | *suspension* 83, sending 17 |
| training | steady | 11,419 | 36.8 | 38.7 / 103 / 160 / 181 | computing 94, *suspension* 6 | *suspension* 68, computing 32 |
| upload | steady | 11,460 | 0.36 | 0.77 / 1.8 / 3.6 / 126 | sending 100 | *suspension* 59, sending 41 |
| hold | steady | 12,418 | 0.00 | 10.7 / 33.5 / 44.9 / 45.3 | *timer* 100 | *timer* 100 |
| copies | steady | 12,423 | 0.00 | 0.05 / 0.15 / 0.38 / 2.1 | disk 33, *peer* 31, *other* 27, computing 9 | *peer* 30, disk 26, *other* 25, computing 18 |
|  | reconnection | 8,453 | 0.00 | 0.10 / 0.71 / 1.5 / 4.0 | *peer* 35, *other* 33, disk 29, computing 3 | computing 49, *other* 22, *peer* 16, disk 11 |
|  | kill | 5,314 | 0.00 | 0.12 / 0.40 / 1.2 / 2.6 | *peer* 35, disk 33, *other* 28, computing 4 | computing 52, *other* 24, disk 16, *peer* 8 |
|  | cut-off | 6,375 | 0.00 | 0.13 / 0.39 / 0.93 / 3.0 | *peer* 34, disk 33, *other* 28, computing 5 | computing 48, *other* 23, *peer* 15, disk 14 |
|  | pause | 7,025 | 0.00 | 0.06 / 0.25 / 0.81 / 2.0 | *peer* 36, disk 34, *other* 25, computing 5 | computing 43, *other* 22, *peer* 20, disk 15 |
| commit | steady | 12,377 | 0.00 | 0.37 / 0.65 / 2.0 / 148 | *leader* 100 | *offline box* 88, *leader* 12 |
|  | reconnection | 8,416 | 0.00 | 0.38 / 0.94 / 18.1 / 225 | *leader* 100 | *offline box* 83, *leader* 17 |
|  | kill | 5,370 | 0.00 | 0.39 / 0.70 / 3.0 / 218 | *leader* 100 | *offline box* 97, *leader* 3 |
|  | cut-off | 6,394 | 0.00 | 0.43 / 0.67 / 1.1 / 208 | *leader* 100 | *offline box* 97 |
|  | pause | 7,080 | 0.00 | 0.35 / 0.98 / 4.6 / 188 | *leader* 100 | *leader* 67, *offline box* 33 |

A round:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | steady | 101 | 0.00 | 0.03 / 0.09 / 0.19 / 0.20 | *leader* 100 | *leader* 100 |
| partial sums | steady | 101 | 0.00 | 0.02 / 0.03 / 0.07 / 0.14 | disk 87, *shared* 10 | disk 69, *shared* 29 |
| reduction | steady | 101 | 0.00 | 0.00 / 0.00 / 0.01 / 0.02 |  | *shared* 78, *other* 22 |
| optimizer | steady | 101 | 0.00 | 0.00 / 0.01 / 0.05 / 0.06 | computing 89, *thread* 8, *other* 3 | computing 97 |
| copies | steady | 101 | 0.00 | 0.08 / 0.21 / 0.50 / 0.76 | *peer* 45, *connection* 29, disk 16, computing 6 | *connection* 77, computing 12, *peer* 7, disk 3 |
| commit | steady | 101 | 0.00 | 0.03 / 0.16 / 0.36 / 0.42 | *leader* 100 | *leader* 100 |
| cells' parts | steady | 101 | 0.00 | 1.2 / 2.3 / 3.7 / 4.1 | *cells* 100 | *cells* 100 |
|  | reconnection | 130 | 0.00 | 1.8 / 5.2 / 6.5 / 7.9 | *cells* 100 | *cells* 100 |
|  | kill | 101 | 0.00 | 2.9 / 4.8 / 5.5 / 6.0 | *cells* 100 | *cells* 100 |
|  | cut-off | 117 | 0.00 | 2.4 / 3.2 / 4.6 / 4.8 | *cells* 100 | *cells* 100 |
|  | pause | 119 | 0.00 | 5.5 / 8.9 / 10.5 / 11.0 | *cells* 100 | *cells* 100 |
| due to published | steady | 101 | 0.00 | 1.4 / 2.6 / 4.1 / 4.6 | *cells* 85, *leader* 5, *peer* 4 | *cells* 90, *leader* 8 |
|  | reconnection | 130 | 0.01 | 2.0 / 5.4 / 6.8 / 8.4 | *cells* 92, *leader* 3 | *cells* 94, *peer* 3 |
|  | kill | 101 | 0.00 | 3.1 / 5.1 / 5.9 / 6.2 | *cells* 92, *leader* 5 | *cells* 96 |
|  | cut-off | 117 | 0.01 | 2.5 / 3.4 / 4.8 / 5.1 | *cells* 93 | *cells* 96 |
|  | pause | 119 | 0.00 | 5.6 / 9.0 / 10.7 / 11.1 | *cells* 97 | *cells* 99 |

## Verification

`lomara verify` spends most of its time on the entitlements of the 200 segments in which the tasks are submitted. Most take 10 to 60 s. A few take many minutes: their bisection tries a step that is infeasible by 600,000 slots, the interior point method
gives up, and each of a dozen rounds of added rows then takes 7 s of simplex. Turning off presolve, dualizing and scaling the bounds did not help.

The runs' script called the same checks, with three changes. The central machines solved the segments while the driver indexed the history. Two checks ran in child processes. No rows were added after a step below -1,000 slots, of which only the sign is used.
On two segments, that last change moved no entitlement by more than 1.1 in a million. The second run's verification took under 6 minutes, against 19 and 32 before. `lomara verify` itself is unchanged.

## Power loss

The second run's code also ran [the power-loss workload](../docs/performance.md#power-loss) for 900 workload seconds, on three central machines and two of gateways. The leader's machine lost power, then all gateways, and then all five machines together.
Every promise was kept over 28,762 leases and 83 recomputed versions, with a `worst_share` of 0.960. No node was cut off. The workers and gateways found truncated spool files, so unsynced writes were really lost.
Two updates that were uploaded just before a power loss got their receipts only in the drain, 512 and 592 workload seconds later, although their boxes stayed online. Both were published.
They were updates of 4 MB that ended under 3 s before the loss, and took over 200 s at their box's whole uplink. A repetition of that size gets only the idle uplink, and the boxes' other uploads left 6.6 and 5.4 MB until the receipts.
That fits a whole repetition, which the last power loss may have set back. The history does not record a repetition's bytes, so it is not proven.
