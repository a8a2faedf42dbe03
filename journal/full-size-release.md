# The last runs at full size: three coordinators, a lost zone and power losses

**The questions for separate machines.** Three coordinators and `consortium` have not run at full size since [the earlier runs](full-size-after.md), and many fixes have changed grants, gateways and storage since.
Does the round's last code keep every promise in `national` on three coordinators through its faults, in `consortium` through a zone's loss on links of 2 Gbit/s, and through power losses?
Did the fix of [16.101](bugs/bug-16.101-request-waits-for-handshake.md) bring their lags of 10.5 and 11.5 s under 10 s, and do the etcd elections of [9.11](bugs/bug-9.11-collapse-after-zone-loss.md) and [9.12](bugs/bug-9.12-quorum-lost-with-300000-boxes.md) recur, now that etcd's metrics are recorded?
One machine carries neither fleet, has no link to fill, and cannot drop unsynced writes. The clusters are those of the earlier runs: 34, 18 and 8 machines, with 396 cores in all.

## Results

All three ran `1be40c1a`, side by side, [as before](full-size-after.md#how-to-repeat-the-runs). The fix of 16.129 came later. Each figure is from one run, on other virtual machines than the earlier run's, so small differences mean nothing. Bold figures miss their target.
The rehearsal found that the tracer's hook raised `TypeError` in every repair, since `repair_copy` had gained an argument. The runs had the corrected hook.

| `national` on three coordinators | `f2a9e080` | `1be40c1a` |
| --- | --- | --- |
| Promises | All kept, over 7,057,336 leases | All kept, over 7,114,758 leases and 964 recomputed versions |
| `worst_share`; `worst_useful_share` | 0.928; 0.876 | 0.933; 0.869 |
| Updates a second over the run; the target is 9,500 | **9,227** | **9,289** |
| Longest lag before the faults, through them and in the pause, s; the target is 10 | 2.8; **10.5**; 3.1 | 4.3; 7.7; 5.8 |
| Longest gap in any cell's commits, s | 2.4 | 1.2 |
| Elections of etcd without a fault | **1** | None |
| Cells that lost their leader without an injected fault, besides handovers | None | **1** |

| `consortium` on links of 2 Gbit/s | Spread sums | `1be40c1a` |
| --- | --- | --- |
| Promises, except that of a cut-off minority | All kept, over 527,411 leases | All kept, over 527,465 leases and 110 recomputed versions |
| `worst_share`; `worst_useful_share`, whose target is 0.94 | 0.971; 0.957 | 0.968; 0.958 |
| `updates_per_hour`; the target is 95,000 | 99,453 | 99,083 |
| `slow_box_participation`; the target is 0.75 | 0.897 | 0.894 |
| Longest lag before and after the loss, s | 3.5; **11.5** | 2.8; 9.1 |
| `lease_gap_seconds`; the target is 3 | 2.1 | 2.5 |
| Elections of etcd without a fault | **1**, in the drain | **1**, at 898 s |
| Longest gap in commits before the drain, s | 1.7 | 2.2 at the loss, and 2.0 at that election |
| Memory of a survivor, in one reading, GB | 12 | 16 |

Both lags now meet their target, but one run each does not isolate 16.101's part in that, and 9.1 s leaves little margin.

**Power losses.** The leader's machine lost power at 225 s, all gateways at 305 s, and all five machines at 406 s. Every promise was kept over 28,655 leases and 81 recomputed versions, with a `worst_share` of 0.962. No node was cut off.
Workers and gateways found truncated files, so unsynced writes were really lost. The slowest receipt of an online box took 624 workload seconds, against 592 in [the last run](full-size-final.md#power-loss), and the 99th percentile was 137. Its box was not traced, so the cause is unknown.

## Elections

- **`consortium`'s election was a slow disk.** etcd's leader stepped down at 897.8 s, and was elected again 1.05 s later. In the two seconds to 898.7 s, its only follower completed four fsyncs of its WAL, which took 1.8 s together. They usually take 2 ms.
  Pings took at most 0.13 s, and the leader's own fsyncs were fast. We had suspected lost packets. Whether the spool's writes, about 210 MB/s on the same disk, or the host stalled it is unknown. The coordinators' leader stayed. No fix was tried.
- **In `national`, etcd's term never changed.** Seven times under load, a follower that was not cut off lost its leader for up to 0.5 s. Each time, UDP pings between their machines took 0.5 to 0.9 s, so the network between the virtual machines had stalled.
  In the stall at 293 s, cell 11's standby took over from a leader on that follower's machine. The cell's commits paused for 0.85 s.
- The returned node caught up twice without an election. That does not rule out [the suspected cause](full-size-final.md#etcd) of the earlier one, whose code is unchanged.

## Where the time goes in `national`

[The first tables](where-the-time-goes.md#how-to-read-them) define the columns. One box in 100 is traced. The kill was at 369 to 430 s, and the cut-off at 568 to 629 s.

| | steady | reconnection | kill | restart | cut-off | return | pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From, s | 130 | 250 | 364 | 424 | 563 | 623 | 720 |
| Receipts a second | 10383 | 7652 | 8745 | 9187 | 10875 | 8596 | 5406 |
| Publish lag as the driver read it, s: half / 90% / last | 1.9 / 2.7 / 4.3 | 2.9 / 5.0 / 6.1 | 4.2 / 5.6 / 7.6 | 1.8 / 2.8 / 3.5 | 3.3 / 4.9 / 7.7 | 3.9 / 6.4 / 7.1 | 2.4 / 3.7 / 5.8 |
| Online slots without a lease, % | 0.8 | 7.4 | 1.3 | 1.2 | 0.9 | 1.1 | 73.4 |
| Loop of a cell's leader: running / queued | 56% / 4% | 65% / 8% | 62% / 19% | 60% / 13% | 62% / 13% | 58% / 9% | 38% / 5% |

**The rate misses its target by 2%.** From the kill to the end, 9,534 leases started each second, of which about 2% vanish with their boxes. The average also includes the first minute, which has few receipts, and the reconnection.
From about 650 s, other tenants took 4.7 of one fleet machine's 8 cores. It started a third fewer leases, and 5,000 fewer boxes were online.
Before the faults, a receipt cost the cells' leaders, followers and workers 0.59, 0.30 and 2.56 ms of CPU, against 0.60, 0.29 and 2.58. A lease:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | steady | 10,616 | 0.00 | 0.10 / 0.24 / 0.44 / 0.93 | *leader* 100 | *leader* 100 |
|  | reconnection | 10,849 | 0.00 | 0.19 / 0.46 / 1.8 / 3.8 | *leader* 100 | *leader* 100 |
|  | kill | 5,627 | 0.00 | 0.18 / 0.36 / 0.62 / 1.5 | *leader* 100 | *leader* 100 |
|  | cut-off | 5,789 | 0.00 | 0.13 / 0.30 / 0.99 / 4.5 | *leader* 100 | *leader* 100 |
| download | steady | 10,909 | 2.6 | 2.8 / 18.2 / 167 / 244 | sending 99 | *suspension* 82, sending 17 |
| training | steady | 11,384 | 48.6 | 50.2 / 129 / 213 / 245 | computing 97 | *suspension* 68, computing 32 |
| upload | steady | 11,401 | 0.47 | 1.0 / 2.4 / 4.8 / 138 | sending 100 | sending 56, *suspension* 44 |
| hold | steady | 12,542 | 0.00 | 13.4 / 42.1 / 59.7 / 60.3 | *timer* 100 | *timer* 100 |
| copies | steady | 12,537 | 0.00 | 0.03 / 0.13 / 0.49 / 2.6 | disk 35, *other* 27, *peer* 25, computing 12 | computing 31, disk 30, *other* 29, *peer* 9 |
| commit | steady | 12,490 | 0.00 | 0.28 / 0.49 / 0.90 / 186 | *leader* 100 | *offline box* 96, *leader* 4 |
|  | reconnection | 8,629 | 0.00 | 0.35 / 1.0 / 26.6 / 262 | *leader* 100 | *offline box* 77, *leader* 23 |
|  | kill | 5,158 | 0.00 | 0.43 / 0.80 / 2.0 / 276 | *leader* 100 | *offline box* 98 |
|  | cut-off | 6,590 | 0.00 | 0.35 / 0.68 / 3.2 / 288 | *leader* 100 | *offline box* 97 |
|  | pause | 6,903 | 0.00 | 0.23 / 0.58 / 0.95 / 177 | *leader* 100 | *leader* 61, *offline box* 39 |

A round:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | steady | 120 | 0.00 | 0.02 / 0.06 / 0.12 / 0.21 | *leader* 100 | *leader* 100 |
| partial sums | steady | 120 | 0.00 | 0.02 / 0.03 / 0.07 / 0.08 | disk 86, *shared* 11, *other* 3 | disk 91, *shared* 8 |
| reduction | steady | 120 | 0.00 | 0.00 / 0.00 / 0.00 / 0.01 |  | *other* 100 |
| optimizer | steady | 120 | 0.00 | 0.00 / 0.01 / 0.02 / 0.02 | computing 83, *thread* 11, *other* 6 | computing 95, *thread* 5 |
| copies | steady | 120 | 0.00 | 0.06 / 0.18 / 0.40 / 0.42 | *peer* 46, *connection* 22, disk 19, computing 9 | *peer* 51, *connection* 43 |
| commit | steady | 120 | 0.00 | 0.04 / 0.12 / 0.25 / 0.26 | *leader* 100 | *leader* 100 |
| cells' parts | steady | 120 | 0.00 | 1.2 / 1.9 / 3.3 / 4.0 | *cells* 100 | *cells* 100 |
|  | reconnection | 127 | 0.00 | 2.1 / 4.3 / 5.1 / 5.3 | *cells* 100 | *cells* 100 |
|  | kill | 110 | 0.00 | 2.3 / 3.9 / 5.7 / 6.3 | *cells* 100 | *cells* 100 |
|  | cut-off | 101 | 0.00 | 2.3 / 3.3 / 4.8 / 5.9 | *cells* 100 | *cells* 100 |
|  | pause | 146 | 0.00 | 1.7 / 2.9 / 4.6 / 5.1 | *cells* 100 | *cells* 100 |
| due to published | steady | 120 | 0.01 | 1.4 / 2.2 / 3.4 / 4.1 | *cells* 86, *leader* 6 | *cells* 95 |
|  | reconnection | 127 | 0.01 | 2.4 / 4.7 / 5.4 / 5.6 | *cells* 90, *leader* 4 | *cells* 94, *leader* 4 |
|  | kill | 110 | 0.01 | 2.7 / 4.4 / 6.2 / 6.8 | *cells* 86, *leader* 10 | *cells* 92 |
|  | cut-off | 101 | 0.01 | 2.5 / 3.5 / 5.5 / 6.7 | *cells* 91, *leader* 5 | *cells* 88, *leader* 7 |
|  | pause | 146 | 0.01 | 2.0 / 3.2 / 5.2 / 5.3 | *cells* 89, *leader* 7 | *cells* 89, *leader* 9 |

## Where the time goes in `consortium`

One box in 4 is traced, and none of them sent an update past its gateway. *Before* is 150 to 588 s, and *after* is 588 to 1,200 s. The zone was lost at 595 s.

| | Before | After |
| --- | --- | --- |
| Receipts a second | 396 | 425 |
| Online slots: training / without a lease, % | 97.4 / 1.1 | 96.9 / 1.3 |
| Least time for two copies of the period's updates: links / disks / cores | 230 / 15 / 11 of 438 s | 488 / 36 / 24 of 612 s |
| Each machine's cores: used / stolen | 2.4 / 0.8, 2.3 / 0.8, 2.7 / 0.5 | 3.5 / 1.0, 3.1 / 0.3 |
| Each machine receives, of 250 MB/s | 131, 129, 96 | 185, 190 |

A lease. Its copies have a longer tail than in the earlier run, whose 99th percentiles were 22.8 and 37.8 s:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | before | 47,023 | 0.02 | 0.04 / 0.07 / 0.15 / 0.78 | *leader* 100 | *leader* 100 |
|  | after | 65,507 | 0.02 | 0.07 / 0.19 / 0.46 / 2.1 | *leader* 100 | *leader* 100 |
| download | before | 47,032 | 0.06 | 0.08 / 0.55 / 1.3 / 3.2 | sending 78, *peer* 20 | sending 93, *peer* 6 |
|  | after | 65,490 | 0.06 | 0.09 / 0.95 / 2.6 / 44.8 | sending 83, *peer* 15 | sending 79, *peer* 19 |
| training | before | 46,405 | 49.4 | 49.5 / 80.3 / 156 / 310 | computing 100 | *suspension* 51, computing 49 |
|  | after | 64,403 | 49.3 | 49.4 / 78.2 / 112 / 226 | computing 100 | computing 89, *suspension* 11 |
| upload | before | 46,424 | 0.06 | 0.21 / 1.7 / 3.8 / 93.8 | sending 94, *peer* 5 | sending 82, *suspension* 16 |
|  | after | 64,389 | 0.06 | 0.21 / 1.7 / 3.9 / 58.4 | sending 94, *peer* 6 | sending 80, *suspension* 13, *peer* 7 |
| hold | before | 43,678 | 0.00 | 25.6 / 82.0 / 138 / 150 | *timer* 99 | *timer* 100 |
|  | after | 66,180 | 0.00 | 24.0 / 76.9 / 133 / 151 | *timer* 98 | *timer* 100 |
| copies | before | 43,488 | 0.05 | 0.96 / 10.1 / 39.8 / 65.8 | *peer* 45, sending 26, computing 17, *leader* 10 | computing 88, sending 6, *peer* 5 |
|  | after | 65,204 | 0.05 | 1.7 / 24.8 / 56.9 / 95.9 | *peer* 58, sending 16, computing 14, *leader* 10 | computing 44, *peer* 43, sending 10 |
| commit | before | 43,422 | 0.03 | 0.26 / 0.85 / 10.1 / 288 | *leader* 100 | *offline box* 99 |
|  | after | 65,059 | 0.03 | 0.36 / 1.7 / 67.5 / 300 | *leader* 100 | *offline box* 100 |

A round of a model of 80 MB or more:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | before | 7 | 0.00 | 0.11 / 0.14 / 0.15 / 0.15 | *leader* 100 | *leader* 100 |
|  | after | 12 | 0.00 | 0.24 / 0.41 / 0.46 / 0.47 | *leader* 100 | *leader* 100 |
| partial sums | before | 7 | 0.00 | 0.01 / 0.01 / 0.01 / 0.01 | computing 32, *other* 25, *shared* 25, *peer* 14, disk 4 | computing 87, *other* 7, disk 7 |
|  | after | 12 | 0.00 | 0.08 / 2.7 / 3.9 / 4.0 | computing 83, disk 16 | *shared* 92, disk 8 |
| reduction | before | 7 | 0.51 | 0.03 / 0.30 / 0.59 / 0.62 | disk 99 | sending 95, computing 4 |
|  | after | 12 | 0.57 | 0.03 / 0.30 / 2.5 / 2.7 | disk 98 | sending 88, *connection* 7, computing 4 |
| optimizer | before | 7 | 0.02 | 0.52 / 0.78 / 0.82 / 0.82 | computing 100 | computing 100 |
|  | after | 12 | 0.03 | 0.47 / 0.99 / 1.0 / 1.0 | computing 100 | computing 100 |
| copies | before | 7 | 0.78 | 0.85 / 0.91 / 0.97 / 0.98 | sending 65, *peer* 25, disk 8 | sending 68, *peer* 22, disk 7 |
|  | after | 12 | 0.89 | 2.1 / 3.7 / 4.4 / 4.5 | sending 66, *peer* 21, disk 11 | sending 80, *peer* 18 |
| commit | before | 7 | 0.00 | 0.20 / 0.34 / 0.42 / 0.43 | *leader* 100 | *leader* 100 |
|  | after | 12 | 0.00 | 0.23 / 0.43 / 0.61 / 0.63 | *leader* 100 | *leader* 100 |
| due to published | before | 7 | 1.3 | 1.8 / 2.3 / 2.3 / 2.3 | sending 34, computing 30, *leader* 18, *peer* 12, disk 5 | computing 36, sending 30, *leader* 24, *peer* 6, disk 4 |
|  | after | 12 | 1.5 | 3.8 / 7.5 / 7.8 / 7.8 | sending 43, computing 22, *leader* 14, *peer* 12, disk 8 | sending 44, *peer* 26, computing 14, *leader* 8, disk 5 |

Smaller models' rounds took at most 3.4 s. The slowest round, of 120 MB, was due 16 s after the loss, and spent 2.8 s on partial sums and 2.7 s on the reduction, against a limit of 1.3 s in all.
The driver read it 9.1 s late. It read a 200 MB model 8.7 s late at 917 s, long after the loss, which had waited 4.0 s for its partial sums.
