# Where the time goes in `national`

**The question for separate machines:** at 9,500 updates a second, which of the root's leader, the cells' leaders, their followers, etcd and the workers takes the cores, and what do a lease and a round wait for,
in the steady state, in the reconnection, in the kill, in the cut-off and when all 200 tasks are paused? One machine of 32 cores carries 9,000 real boxes of this workload, and the earlier runs at full size were not profiled.
The smallest cluster is that of [the second attempt](full-size.md#the-second-attempt): three coordinators, 12 aggregators, 18 machines of boxes and a driver, each with 8 cores.

## The runs

Both ran `3d11bf60` with `benchmarks/time_table` around its unchanged programs: `national --size-scale 0.001` at time scale 1, with 300,000 boxes, 200 tasks and 12 cells, of which the root has no site.
Each aggregator has one worker for each cell. The coordinators were the fastest three of 15 machines, whose times for one loop differed by up to 2.5 times. Each figure is from one run.

**The first run was shortened from 1,200 to 600 s, and its faults moved earlier.** Its cut-off lasted 28 s instead of 60, and met a cluster that was already overloaded, as did its pause.
So the second run had no fault, and paused all tasks after 240 s. No run shows the cut-off of a healthy cluster at this rate.

| Period | Seconds | Event |
| --- | --- | --- |
| steady | 130 to 250 | Leases that the submissions had suspended were still resuming, so there were fewer grants than receipts. |
| reconnection | 250 to 360 | 40% of the boxes reconnect. Nearly all were back after 60 s. |
| kill | 370 to 430 | The machine that led the root and three cells is down. |
| restart | 431 to 545 | It returns, and catches up. |
| cut-off | 545 to 600 | It leads the root again, and is cut off until 573 s. |
| drain | 600 to 840 | The tasks are paused and then cancelled. The publish lag reached **152 s**. |
| pause | 240 to 315 of the second run | It had 9,730 receipts a second before, and a lag of up to 9.5 s. |

| | steady | reconnection | kill | restart | cut-off | pause |
| --- | --- | --- | --- | --- | --- | --- |
| Receipts a second | 9633 | 6604 | 9364 | 7101 | 3511 | 7453 |
| Publish lag as the driver read it, s: half / 90% / last | 3.0 / 7.0 / 9.9 | 4.4 / 11.7 / 16.0 | 11.0 / 13.4 / 17.6 | 18.3 / 29.6 / 51.7 | 72.6 / 74.1 / 74.7 | 5.4 / 12.3 / 14.0 |
| Online slots: training, % | 86.6 | 73.2 | 86.6 | 72.9 | 32.4 | 45.8 |
| Online slots: without a lease, % | 1.0 | 13.3 | 1.8 | 19.4 | 65.6 | 50.8 |
| Busiest coordinator's cores: used / stolen | 5.9 / 0.4 | 6.9 / 0.2 | 7.1 / 0.4 | 6.6 / 1.0 | 7.3 / 0.5 | 5.3 / 1.9 |

`lomara verify` found no broken promise, over 5,083,668 leases and 812 recomputed versions in the first run, and 2,521,495 and 400 in the second. **It did not evaluate the shares,** because no task ran for a whole window of 600 s.
In runs this short, 99% of the downloaded bytes are a box's first model of a task.

**The limit.** In the steady state the fleet is at its own: 1% of the slots' time had no lease. Two copies of those 120 s of updates need 0.45 s of the aggregators' links, 0.05 s of their disks and 0.03 s of their cores,
and the models' downloads take about a seventh of the links. A commit needs 1 ms, which is the least round trip and one fsync, and a round under 10 ms. The median commit took 40 times that, and the median round 2.6 s.
So bytes limit nothing here, and the time goes to the CPU for each lease and to waiting for other processes.

## What the tables say

1. **Three coordinators carry the rate, the reconnection and the kill, but not the restart.** We had expected the reconnection to cost the quorum, as it did in [the first attempt](full-size.md#the-first-attempt).
   Two coordinators served 9,364 receipts a second on 13.2 of their 16 cores. Then the third loaded and replayed twelve logs, and received 44 MB/s on average while the others sent them.
   Other tenants took 1 and 2 cores of those two in the same period, against 0.4 and 0.2 before, so the run does not separate the two causes.
2. **That overload fed itself, although etcd kept its leader until the cut-off.** A cell's leader waited for a core a third of the time, and a sum's commit rose from 0.3 to 33 s. From 520 to 633 s, which includes the cut-off, leaders ended 57 links for a timeout,
   and resigned 15 times because a follower reached aggregators that they did not. Uncompacted sums accumulated, and so did the work for each: by 600 s a cell's leader spent 15% on its reports to the root,
   mostly in `_count_round`, and 14% on inventories and under-replicated blobs. The root's leader spent 23% on TLS handshakes. `lomara status` showed most cells without a leader from 435 s, while they were committing.
3. **The cells' leaders are the largest cost on the coordinators, and the root is small.** Of 1.5 ms a receipt, they take 0.72, their followers 0.53, etcd 0.18 and the root 0.08. At those costs 24 cores would be full at about 14,000 receipts a second.
4. **The publish lag is the wait for the cells' parts:** 89% or more in every period. The root's seal, the aggregation and the commit together take 0.15 s. A round waits for the slowest of 11 cells,
   and each cell's compaction mostly waits for other workers. One aggregator had over half of its cores stolen, stayed in service, and had most of the slowest copies. Without load the parts still take 0.6 s.
5. **The pause did not repeat the earlier lag of 48 s.** It was at most 14 s, and the root did not resign. But the 200 pauses took 44 s, with 16 requests at a time.
6. **A quorum was lost without a fault because all three members defragmented at once,** at 790, 791 and 793 s, when the drain had emptied most of their files of 1.8 GB. All twelve leaders were lost, for up to 12 s.
   That probably also explains the second attempt's loss in its drain. etcd logged no slow fsync. Its late heartbeats were all at 433 s or later, and it had one election without a fault in the second run, during the pauses.
7. **A worker needs 4.1 ms for a receipt, and a third of its samples are in disk threads.** It stores a dense sum for every 5.5 updates, so 8 MB/s of uploads become 106 MB/s of copies, and the disks are about 40% busy.
8. **In the reconnection, a quarter of each leader is the linear program,** and a quarter of each worker is TLS handshakes. Downloads then wait for admission.

## CPU by role

Cores of all processes of a role. A coordinator's role is counted for each 2 s. *Queued* is waiting for a core.

| Role | Processes | Steady: CPU ms a receipt | steady | reconnection | kill | restart | cut-off | pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a cell's leader | 11 | 0.717 | 6.9 | 7.7 | 7.1 | 6.1 | 5.6 | 6.8 |
| a cell's follower | 22 | 0.533 | 5.1 | 6.3 | 2.9 | 6.8 | 5.0 | 6.4 |
| the root's leader | 1 | 0.046 | 0.4 | 0.5 | 0.5 | 0.4 | 0.4 | 0.7 |
| the root's follower | 2 | 0.029 | 0.3 | 0.3 | 0.2 | 0.5 | 0.4 | 0.4 |
| etcd | 3 | 0.175 | 1.7 | 1.9 | 1.3 | 2.2 | 1.8 | 1.8 |
| a cell's worker | 132 | 4.064 | 39.1 | 49.4 | 46.9 | 41.7 | 40.0 | 38.9 |
| the root's worker | 12 | 0.033 | 0.3 | 0.4 | 0.4 | 0.3 | 0.4 | 0.3 |
| fleet | 144 | 6.378 | 61.4 | 75.4 | 64.8 | 48.7 | 30.8 | 20.8 |
| Loop of a cell's leader: running / queued | |  | 63% / 6% | 70% / 10% | 67% / 15% | 56% / 33% | 53% / 42% | 62% / 18% |
| Loop of the root's leader: running / queued | |  | 45% / 6% | 54% / 12% | 56% / 30% | 43% / 23% | 40% / 47% | 66% / 16% |
| Loop of a cell's worker: running / queued | |  | 24% / 15% | 32% / 27% | 29% / 27% | 24% / 16% | 23% / 14% | 22% / 10% |

py-spy sampled one process of each role on each coordinator, and workers on two aggregators, at 40 Hz without pausing them. These are percentages of a role's samples, with callees. A thread in a disk call counts.

| Role | Steady | Reconnection | Pause |
| --- | --- | --- | --- |
| A cell's leader | `plan_leases` 33, of which `Dispatcher.decide` 22; workers' frames 20, of which `release_lease` 8 and `commit_sum` 6; the API 4 | `plan_leases` 49, of which the solver 25; frames 16 | `plan_leases` 35, of which `Scheduler.follow` 18; frames 25 |
| A cell's follower | `release_lease` 17, `commit_sum` 16, `grant_lease` 10, `advance_round` 5, `decode_batch` 4. The scheduler's callbacks are 17, and `Scheduler.follow` only 5. | `Scheduler.follow` 20, of which the solver 11; `join_box` 8 | `Scheduler.follow` 24, of which `Fleet.set_jobs` 10 |
| The root's leader | `Controller.plan` 23, the cells' frames 14, the API 10 | The solver 28; the cells' frames 12 | `ClusterPlanner.advance` 16; the cells' frames 16; `plan_counts` 11 |
| The root's follower | `advance_round` 27 | | |
| A cell's worker | Threads 35, of which `BlobStore.write` 17; the loop's native code 19; boxes' messages 7; the tracer 3 | Handshakes 24; threads 26 | Threads 44 |

## Phases

[The tables of `consortium`](where-the-time-goes.md#how-to-read-them) define the columns, the waits and the limits. Here one box in 100 is traced, and one in 100 of the workers' requests and orders, so their counts are of that sample.
All rounds and commits are traced. Hold and copies are at the aggregator. The slowest downloads, trainings and uploads were mostly suspended.

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| grant | steady | 10,493 | 0.00 | 0.15 / 0.37 / 0.90 / 4.5 | 0.17 / 0.33 / 1.6 | *leader* 100 | *leader* 100 |
| | reconnection | 9,425 | 0.00 | 0.27 / 0.74 / 2.3 / 6.2 | 0.30 / 0.70 / 6.2 | *leader* 100 | *leader* 100 |
| | restart | 6,978 | 0.00 | 0.25 / 0.45 / 0.79 / 2.0 | 0.26 / 0.42 / 2.0 | *leader* 100 | *leader* 100 |
| download | steady | 10,993 | 2.4 | 2.8 / 22.5 / 191 / 244 | 5.2 / 50.2 / 226 | sending 97 | *suspension* 82, sending 15 |
| | reconnection | 9,328 | 2.0 | 3.7 / 21.0 / 78.7 / 351 | 6.0 / 22.3 / 193 | sending 82, *peer* 9, *other* 7 | *suspension* 85, sending 13 |
| training | steady | 11,301 | 49.0 | 50.8 / 126 / 208 / 241 | 61.4 / 106 / 208 | computing 97 | *suspension* 65, computing 35 |
| upload | steady | 11,394 | 0.48 | 1.0 / 2.5 / 5.9 / 138 | 1.2 / 2.5 / 43.2 | sending 99 | *connection* 65, *suspension* 26, sending 7 |
| hold | steady | 11,450 | 0.00 | 6.5 / 14.9 / 15.3 / 98.9 | 7.2 / 9.4 / 15.0 | *timer* 99 | *timer* 88, *admission* 12 |
| | reconnection | 7,088 | 0.00 | 7.0 / 15.1 / 22.3 / 33.0 | 8.0 / 11.4 / 22.4 | *timer* 95, *admission* 5 | *timer* 57, *admission* 43 |
| copies | steady | 11,468 | 0.00 | 0.03 / 0.25 / 1.7 / 7.7 | 0.06 / 0.27 / 2.1 | *peer* 56, disk 25, *other* 14, computing 5 | computing 58, *other* 18, disk 14, *peer* 8 |
| | reconnection | 7,093 | 0.00 | 0.07 / 0.88 / 2.3 / 7.7 | 0.26 / 0.55 / 1.6 | *peer* 47, *other* 27, disk 23 | *connection* 27, computing 26, *peer* 23, *other* 15, disk 9 |
| | restart | 9,693 | 0.00 | 0.04 / 0.18 / 0.55 / 1.9 | 0.07 / 0.13 / 0.40 | *peer* 54, disk 27, *other* 14, computing 5 | *other* 31, *peer* 28, disk 26, computing 11, *connection* 4 |
| commit | steady | 11,465 | 0.00 | 0.34 / 0.66 / 1.3 / 145 | 0.38 / 0.54 / 12.1 | *leader* 100 | *offline box* 81, *leader* 19 |
| | reconnection | 7,078 | 0.00 | 0.47 / 1.5 / 28.5 / 255 | 0.70 / 3.8 / 154 | *leader* 100 | *offline box* 54, *leader* 46 |
| | kill | 5,555 | 0.00 | 0.52 / 1.2 / 3.3 / 236 | 0.60 / 1.1 / 59.4 | *leader* 100 | *offline box* 82, *leader* 18 |
| | restart | 7,989 | 0.00 | 1.8 / 10.4 / 40.0 / 301 | 3.2 / 9.7 / 179 | *leader* 100 | *offline box* 52, *leader* 48 |
| | cut-off | 1,920 | 0.00 | 32.6 / 76.0 / 82.2 / 182 | 42.9 / 73.8 / 83.7 | *leader* 100 | *leader* 90, *offline box* 10 |
| | pause | 5,539 | 0.00 | 0.58 / 2.3 / 3.5 / 4.7 | 0.89 / 1.6 / 3.9 | *leader* 100 | *leader* 100 |

A round's seal ends when the root seals it. *Cells' parts* lasts from then until the reducer starts: each cell commits the seal, compacts its sums into one, and sends that to the root. The tracer does not divide that wait.

| Phase | Period | Count | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | steady | 117 | 0.01 / 0.06 / 0.10 / 0.10 | 0.02 / 0.03 / 0.04 | *leader* 100 | *leader* 100; aggregator-02 50 |
| | pause | 86 | 0.06 / 0.19 / 0.50 / 0.63 | 0.07 / 0.14 / 0.15 | *leader* 100 | *leader* 100; aggregator-13 |
| cells' parts | steady | 117 | 2.3 / 6.3 / 8.5 / 8.8 | 3.2 / 3.9 / 4.6 | *cells* 100 | *cells* 100; aggregator-01 50 |
| | reconnection | 131 | 3.3 / 10.9 / 13.3 / 15.2 | 5.5 / 6.9 / 7.1 | *cells* 100 | *cells* 100; aggregator-04 50 |
| | kill | 95 | 9.0 / 11.3 / 13.3 / 14.9 | 9.3 / 10.3 / 10.4 | *cells* 100 | *cells* 100; aggregator-03 |
| | restart | 23 | 16.2 / 27.3 / 48.1 / 49.6 | 17.6 / 26.0 / 30.5 | *cells* 100 | *cells* 100; aggregator-05 |
| | cut-off | 6 | 68.4 / 84.0 / 94.2 / 95.3 | 70.0 / 78.7 / 81.2 | *cells* 100 | *cells* 100; aggregator-10 |
| | pause | 86 | 2.8 / 9.0 / 10.4 / 10.8 | 4.1 / 5.7 / 5.9 | *cells* 100 | *cells* 100; aggregator-13 |
| partial sums | steady | 117 | 0.02 / 0.04 / 0.06 / 0.07 | 0.02 / 0.04 / 0.04 | disk 86, *shared* 11 | disk 94, *shared* 5; aggregator-04 50 |
| reduction | steady | 117 | 0.00 / 0.00 / 0.01 / 0.08 | 0.00 / 0.00 / 0.01 | | *connection* 61, *peer* 31, *shared* 8; aggregator-04 50 |
| optimizer | steady | 117 | 0.00 / 0.01 / 0.03 / 0.04 | 0.00 / 0.01 / 0.01 | computing 78, *thread* 14, *other* 8 | computing 95, *thread* 3; aggregator-04 50 |
| copies | steady | 117 | 0.07 / 0.34 / 0.64 / 0.74 | 0.13 / 0.20 / 0.44 | *peer* 51, *connection* 30, disk 16 | *connection* 51, *peer* 40, disk 9; aggregator-04 50 |
| commit | steady | 117 | 0.04 / 0.13 / 0.23 / 0.25 | 0.06 / 0.09 / 0.13 | *leader* 100 | *leader* 100; aggregator-09 50 |
| | cut-off | 6 | 1.0 / 4.1 / 5.2 / 5.3 | 2.0 / 3.0 / 3.1 | *leader* 100 | *leader* 100; aggregator-10 |
| | pause | 86 | 0.25 / 0.52 / 1.3 / 3.0 | 0.28 / 0.35 / 0.57 | *leader* 100 | *leader* 100; aggregator-13 |
| due to published | steady | 117 | 2.6 / 6.5 / 8.7 / 9.4 | 3.4 / 4.1 / 5.2 | *cells* 91, *leader* 3 | *cells* 95; aggregator-01 50 |
| | kill | 95 | 9.4 / 11.7 / 14.0 / 15.3 | 9.8 / 10.7 / 10.9 | *cells* 95, *leader* 4 | *cells* 97; aggregator-03 |
| | drain | 391 | 66.6 / 125 / 150 / 151 | 57.4 / 62.7 / 63.9 | *cells* 93, *leader* 6 | *cells* 100; aggregator-03 50 |
| | pause | 86 | 3.3 / 9.7 / 11.1 / 11.7 | 4.6 / 6.3 / 6.7 | *cells* 89, *leader* 9 | *cells* 92, *leader* 7; aggregator-13 |

| Phase | Period | Count | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| A cell's leader: commit a batch | steady | 9,057 | 0.04 / 0.12 / 0.28 / 0.48 | 0.05 / 0.08 / 0.09 | *peer* 79, *other* 21 | *peer* 85, *other* 15; coordinator-14 92 |
| | kill | 3,475 | 0.08 / 0.22 / 0.36 / 1.1 | 0.08 / 0.15 / 0.17 | *peer* 74, *other* 26 | *peer* 85, *other* 15; coordinator-14 63 |
| | restart | 3,598 | 0.17 / 0.38 / 1.1 / 3.7 | 0.22 / 0.23 / 0.23 | *peer* 70, *other* 30 | *other* 50, *peer* 50; coordinator-13 97 |
| | cut-off | 770 | 0.42 / 1.1 / 1.8 / 3.3 | 0.56 / 0.77 / 0.82 | *other* 51, *peer* 49 | *other* 51, *peer* 49; coordinator-14 50 |
| The root's leader: commit a batch | steady | 2,056 | 0.01 / 0.04 / 0.09 / 0.23 | 0.02 / 0.02 / 0.02 | *peer* 90, *other* 10 | *peer* 92, *other* 8; coordinator-12 100 |
| | restart | 1,134 | 0.05 / 0.12 / 0.25 / 0.44 | 0.07 / 0.08 / 0.08 | *peer* 94, *other* 6 | *peer* 95, *other* 5; coordinator-14 75 |
| A cell's worker: add the subtotals | steady | 279 | 0.20 / 0.83 / 1.6 / 3.6 | 0.32 / 0.40 / 0.43 | *peer* 87, *other* 7, *connection* 5 | *peer* 52, *connection* 48; aggregator-07 33 |
| Compact | steady | 8 | 0.37 / 1.5 / 2.3 / 2.4 | 0.51 / 1.5 / 2.4 | *peer* 83, *connection* 12 | *peer* 100; aggregator-06 |
| | kill | 14 | 1.7 / 6.1 / 7.1 / 7.1 | 1.6 / 7.0 / 7.1 | *peer* 88, *connection* 8 | *peer* 34, *other* 27, *connection* 19, disk 16, computing 4; aggregator-04 |
| Take a copy | steady | 2,328 | 0.02 / 0.09 / 0.43 / 0.99 | 0.04 / 0.05 / 0.23 | sending 56, disk 39, *other* 5 | sending 57, disk 42; aggregator-04 58 |
| Serve a download | steady | 2,379 | 0.00 / 0.00 / 1.5 / 9.1 | 0.00 / 0.01 / 0.62 | *other* 96, disk 4 | *admission* 99; aggregator-04 100 |
| | reconnection | 4,688 | 0.00 / 4.3 / 11.9 / 24.7 | 0.96 / 1.6 / 2.1 | *admission* 97 | *admission* 99; aggregator-04 43 |

## Machines in the steady state

The aggregators are the busiest, the most stolen from and the least busy.

| Machine | Cores: used / stolen / all | Of the used | Busiest loop: running / queued | Received MB/s: mean / peak / limit | Sent | Disk MB/s: written / read / limit | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator-03 | 4.9 / 0.9 / 8 | aggregator 4.0, other 0.9 | 29% / 22% | 13 / 17 / 516 | 54 / 65 / 596 | 27 / 9 / 2571 | 44% |
| aggregator-04 | 2.9 / 4.5 / 8 | aggregator 3.4, other -0.5 | 27% / 44% | 7 / 14 / 174 | 53 / 102 / 198 | 17 / 4 / 3589 | 73% |
| aggregator-08 | 3.7 / 0.8 / 8 | aggregator 2.9, other 0.8 | 22% / 6% | 13 / 15 / 289 | 57 / 67 / 286 | 27 / 12 / 3192 | 33% |
| coordinator-12 | 5.1 / 0.2 / 8 | coordinator 4.0, etcd 0.6, other 0.5 | 60% / 5% | 8 / 12 / 621 | 18 / 26 / 574 | 26 / 0 / 4565 | 7% |
| coordinator-13 | 5.0 / 0.1 / 8 | coordinator 4.1, etcd 0.5, other 0.4 | 61% / 3% | 8 / 13 / 140 | 7 / 10 / 312 | 26 / 0 / 3012 | 6% |
| coordinator-14 | 5.9 / 0.4 / 8 | coordinator 4.9, etcd 0.6, other 0.4 | 71% / 11% | 10 / 15 / 259 | 8 / 12 / 317 | 26 / 0 / 3996 | 10% |
| fleet-16 | 3.7 / 3.0 / 8 | fleet 3.4, other 0.2 | 44% / 10% | 30 / 45 | 1 / 2 | 0 / 0 / 1896 | 0% |
| fleet-18 | 4.0 / 0.8 / 8 | fleet 3.3, other 0.7 | 41% / 3% | 31 / 37 | 2 / 2 | 0 / 0 / 2802 | 0% |

## Timeline of the first run

Selected periods of 30 s. With 12 epochs, no leader changed.

| From, s | Grants a second | Receipts | Epochs of all cells | Longest gap in commits, s: the root / any cell | Coordinators' round trip, ms: half / 99% / last |
| --- | --- | --- | --- | --- | --- |
| 0 | 31672 | 4 | 12 | 0.38 / 0.51 | 2 / 8 / 10 |
| 30 | 4831 | 2356 | 12 | 0.17 / 0.43 | 2 / 7 / 13 |
| 120 | 8495 | 10815 | 12 | 0.31 / 0.55 | 4 / 21 / 42 |
| 210 | 9339 | 9575 | 12 | 0.19 / 0.39 | 2 / 9 / 14 |
| 240 | 7934 | 6498 | 12 | 0.34 / 0.72 | 3 / 12 / 30 |
| 300 | 8081 | 6483 | 12 | 0.26 / 0.54 | 2 / 9 / 23 |
| 360 | 9605 | 9454 | 16 | 1.6 / 3.1 | 3 / 16 / 53 |
| 420 | 8595 | 8970 | 12 | 0.80 / 0.86 | 5 / 25 / 57 |
| 450 | 8434 | 8922 | 13 | 0.88 / 1.2 | 6 / 31 / 77 |
| 480 | 5747 | 7221 | 12 | 0.43 / 1.6 | 8 / 53 / 93 |
| 510 | 3480 | 4276 | 13 | 0.39 / 4.9 | 13 / 122 / 246 |
| 540 | 2766 | 4041 | 19 | 1.8 / 4.0 | 13 / 70 / 93 |
| 570 | 2114 | 3398 | 17 | 5.2 / 5.2 | 6 / 42 / 69 |
| 600 | 10 | 8594 | 15 | 4.6 / 4.6 | 6 / 31 / 64 |
| 780 | 0 | 0 | 24 | 10.5 / 12.4 | 12 / 53 / 74 |
