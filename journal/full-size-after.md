# The centre at full size, after the changes for speed and overload

**The questions for separate machines.** Do three coordinators now carry `national` at 9,500 updates a second through the restart that [collapsed them](where-the-time-goes-national.md), and five 12,600?
Do three central machines with links of 2 Gbit/s keep their quorum, their gateways' boxes and a publish lag of 10 s when `consortium` loses a zone?
One machine carries neither fleet, and has no link to fill. The smallest clusters are those of the earlier tables: 34 machines of 8 cores for `national`, and 18 for `consortium`.

**The questions for the last run of `consortium`.** Do [spread sums and a later limit](sum-bursts.md) keep the share and 95,000 updates an hour on two links of 2 Gbit/s? They did.
Does that code on uncapped links still reach the 99,147 of `8e513718`? It reached that on the capped ones, so the uncapped run was not made.

## Before and after

Each figure is from one run, on virtual machines that differ between runs, so small differences mean nothing. Bold figures miss their target. Lags are real seconds, as the driver read them.

| `national` | `635c5e4f` | [`3d11bf60`](where-the-time-goes-national.md) | `f2a9e080` | `9f435180` |
| --- | --- | --- | --- | --- |
| Coordinators; time scale; target rate | 3; 0.72; 6,000 | 3; 1; 9,500 | 3; 1; 9,500 | 5; 1.33; 12,600 |
| Updates a second, over the run with all faults | 6,300 | **Collapsed** to 3,511 after the restart | **9,227** | **11,826** |
| Receipts a second before the faults | | 9,633 | 10,145 | 13,763 |
| Longest lag through the faults; the target is 10 | 9.6 | **75** | **10.5** | **14.3** |
| The same when all tasks are paused | **48** | **152**, and **14** without faults | 3.1 | **18.1** |
| Seconds for the 200 pauses | | 44 | 11 | 21 |
| Leaders lost without a fault, besides handovers | Twice | All 12, in the drain | None | None |
| `worst_share`; `worst_useful_share` | 0.924; 0.885 | Not evaluated | 0.928; 0.876 | **0.899**; 0.849 |
| Promises | All kept | All others kept | All kept, over 7,057,336 leases | All others kept, over 6,849,677 |
| CPU ms a receipt: cells' leaders / followers / workers | | 0.72 / 0.53 / 4.06 | 0.60 / 0.29 / 2.58 | 0.64 / 0.33 / 3.27 |

| `consortium` on three machines | [Before 0.5.0](full-size.md#three-machines-and-nine) | [`8e513718`](where-the-time-goes.md) | `628c0522` | `85092252` | [Spread sums](sum-bursts.md) |
| --- | --- | --- | --- | --- | --- |
| Links, MB/s; workers on each | 250 | 360 to 600; 4 | Capped at 250; 4 | Capped at 250; 8 | Capped at 250; 8 |
| `updates_per_hour`; the target is 95,000 | Collapsed | 99,147 | **68,360** | **88,825** | 99,453 |
| `worst_share`; `worst_useful_share`, whose target is 0.94 | **0.51** | 0.966; 0.958 | **0.620**; **0.614** | **0.850**; **0.834** | 0.971; 0.957 |
| Longest lag before and after the loss | | 4.8; **22** | **27**; **59** | **11.8**; **24** | 3.5; **11.5** |
| Leaders lost besides the killed one | Again and again | 4 | None | None | None |
| etcd's leader stepped down, with the drain | | | **18** times | **3** times | **Once**, in the drain |
| Longest gap in commits before the drain, s | | 10 | 4.2 | 1.9 | 1.7 |
| Traced updates that bypassed their gateway | | | None | None | None |
| Every task published, and no acknowledged update was lost | | Yes | Yes, over 386,199 leases | Yes, over 491,657 | Yes, over 527,411 |

The last run's survivors lost 0.4 and 0.5 cores to other tenants, against 0.8 and 1.0 in the run before, so part of its shorter lags may be the machines'. Its driver and eight of its fleet machines had 4 cores. It had the first version of [the suspension](narrow-links.md#another-programs-queue), which never applied.
No run had the earlier code on these capped machines, or this code on faster links. `628c0522` and `85092252` differ in [the backlog query](sum-backlog.md), in five other fixes, in the workers and in the machines, so its own gain is not isolated.
Nine machines of 0.5.0 had 100,051 updates an hour and a useful share of 0.956, and were not run again. The later change of a small update's hold (16.52) was only in the last run of `consortium`.

## What stands in the way

1. **Two links of 2 Gbit/s carry `consortium` with little to spare.** The survivors received 187 and 192 MB/s on average, of 247, and the busier one over 225 for two minutes after the loss.
2. **One round of `consortium` misses the lag, with 11.5 s.** It was due 26 s after the loss. Its 200 MB model took 1.7 s of additions, 3.5 s of reduction between the survivors, 0.85 s of optimizer and 3.9 s of copies, on links that repairs and sums filled. The limit is 2.1 s.
   Two other large rounds of that moment took 8.3 and 7.7 s, and no later one before the drain over 4.3 s.
3. **etcd elected once without a fault,** 150 s into the drain, and the leader outlasted it. The cause is unknown. In the first run, one survivor's busy connections had retransmitted hundreds of segments each, so we suspect lost packets, which the link budget does not see.
4. **`national` on three coordinators is within 3% of its rate, and 0.5 s of its lag.** From the kill to the end it granted 9,476 leases a second, of which about 2% vanish with their boxes. The reconnection costs a fifth of the receipts for 110 s.
   The longest lags are in the kill and the cut-off, when one survivor uses over 7 of its 8 cores, and its leaders wait for one. 85% to 92% of a lag is still the cells' parts.
5. **Five coordinators carry 12,600 between the faults, but not through them.** They had 12,775 receipts a second from the restart to the end of the cut-off. Their machines had idle cores, but each cell's leader ran 81% of the time, and the workers waited for a core up to 37% of it.
   So more cells and aggregators should help, and were not tried. 13.5% of the slots had no lease in the reconnection, and the two short windows of the share contain it.
   The longest lags came while the cut-off node caught up: it received 97 MB/s, other tenants took 2.3 cores of one survivor, and its etcd member was started again once for not catching up.

## Unexplained

- With three coordinators, etcd's leader stepped down for 1.2 s, 30 s after the kill. The other member's machine was saturated, but its round trips were under 10 ms. Commits paused for 2.4 s, and no cell lost its leader.
- With five, the two slowest aggregators logged most of 122 repairs of a blob that was "not stored". In `consortium`, five compactions failed so. They are probably orders for blobs that were deleted meanwhile, since no update was lost.
- With five, the driver printed no status from 619 to 756 workload seconds, while its other requests were answered.
- `lomara verify` took 19 and 32 minutes for `national`. Over 10 of the 32 were one thread's linear programs for the first seconds, in which the tasks are submitted.

## `consortium`

[The first tables](where-the-time-goes.md#how-to-read-them) define the columns. One box in 4 is traced. *Before* is 150 to 588 s, and *after* is 588 to 1,200 s.

**The first run, of `628c0522`, was throttled before any fault.** We had expected the links to be the limit. But the slowest machine, from which other tenants took 2.3 cores, got most of the sums, and they waited up to 154 s there.
The traced sums' waits for memory added up to 192, 69 and 2,973 s on the three machines, and 22% of the slots had no lease. In the second run they were 0, 0 and 38 s, and 1.1%. Its two survivors' cores were as slow, but less was stolen.
After the loss, the first run's survivors received only 134 and 130 MB/s. The next three tables are of the second run.

| | Before | After |
| --- | --- | --- |
| Receipts a second | 392 | 365 |
| Online slots: training / without a lease, % | 97.2 / 1.1 | 84.2 / 14.1 |
| Least time for two copies of the period's updates: links / disks / cores | 222 / 37 / 11 of 438 s | 397 / 76 / 20 of 612 s |
| Each machine's cores: used / stolen | 3.1 / 0.2, 2.7 / 1.4, 3.3 / 1.1 | 4.0 / 0.8, 4.0 / 1.0 |
| Each machine receives, of about 244 MB/s | 99, 123, 134 | 166, 172 |
| Received over uploaded bytes; 2.4 in the first tables | 1.9, since gateways still held some | 2.1 |

A lease:

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | before | 47,089 | 0.02 | 0.02 / 0.09 / 0.18 / 0.53 | *leader* 100 | *leader* 100 |
|  | after | 56,658 | 0.02 | 0.17 / 0.33 / 0.54 / 1.4 | *leader* 100 | *leader* 100 |
| download | before | 47,085 | 0.06 | 0.09 / 0.57 / 1.4 / 6.5 | sending 72, *peer* 25 | sending 48, *peer* 47, *other* 5 |
|  | after | 56,624 | 0.07 | 0.12 / 1.3 / 5.0 / 10.7 | sending 79, *peer* 17 | *peer* 76, sending 19, *other* 4 |
| training | before | 46,473 | 49.3 | 49.5 / 80.3 / 156 / 407 | computing 100 | *suspension* 53, computing 47 |
|  | after | 55,644 | 49.3 | 49.3 / 78.3 / 111 / 285 | computing 100 | computing 96, *suspension* 4 |
| upload | before | 46,472 | 0.07 | 0.22 / 1.8 / 4.4 / 80.9 | sending 93, *peer* 7 | *peer* 46, sending 38, *suspension* 16 |
|  | after | 55,642 | 0.06 | 0.21 / 1.7 / 3.8 / 91.1 | sending 93, *peer* 7 | sending 83, *peer* 11, *suspension* 6 |
| hold | before | 43,912 | 0.00 | 24.9 / 78.6 / 133 / 151 | *timer* 97 | *timer* 100 |
|  | after | 56,734 | 0.00 | 19.2 / 71.8 / 123 / 159 | *timer* 98 | *timer* 100 |
| copies | before | 43,193 | 0.05 | 1.5 / 18.3 / 81.5 / 152 | *peer* 54, computing 20, sending 15, *leader* 7 | computing 63, *memory* 15, disk 10, *peer* 8, sending 4 |
|  | after | 55,901 | 0.04 | 2.4 / 40.6 / 122 / 171 | *peer* 62, computing 13, sending 11, *leader* 10 | *peer* 54, computing 29, *memory* 10, sending 6 |
| commit | before | 43,174 | 0.03 | 0.29 / 2.0 / 19.0 / 289 | *leader* 100 | *offline box* 100 |
|  | after | 55,907 | 0.03 | 0.47 / 2.5 / 62.1 / 302 | *leader* 100 | *offline box* 99 |

The slowest copies before the loss were computing at the largest site's gateway, and those after it mostly waited for the centre. A round of a model of 80 MB or more:

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | before | 7 | 0.00 | 0.08 / 0.15 / 0.16 / 0.16 | *leader* 100 | *leader* 100 |
|  | after | 12 | 0.00 | 0.38 / 0.84 / 3.4 / 3.8 | *leader* 100 | *leader* 100 |
| partial sums | before | 7 | 0.00 | 1.2 / 3.8 / 4.6 / 4.7 | *shared* 57, computing 37, disk 6 | computing 96, disk 4 |
|  | after | 12 | 0.00 | 0.03 / 2.1 / 7.3 / 7.9 | *memory* 42, computing 34, disk 22 | *shared* 80, computing 17 |
| reduction | before | 7 | 0.49 | 0.05 / 1.4 / 2.5 / 2.6 | sending 85, disk 9, computing 5 | sending 94, computing 4 |
|  | after | 12 | 0.55 | 0.14 / 4.0 / 5.1 / 5.2 | disk 98 | sending 95 |
| optimizer | before | 7 | 0.02 | 0.59 / 1.6 / 2.3 / 2.4 | computing 100 | computing 100 |
|  | after | 12 | 0.03 | 0.76 / 1.7 / 1.8 / 1.8 | computing 99 | computing 100 |
| copies | before | 7 | 0.75 | 0.76 / 1.7 / 2.7 / 2.8 | sending 74, *peer* 13, disk 10 | *connection* 39, sending 39, *peer* 17, disk 4 |
|  | after | 12 | 0.86 | 2.4 / 6.7 / 7.1 / 7.2 | sending 68, *peer* 18, disk 7, *connection* 5 | sending 76, *peer* 21 |
| commit | before | 7 | 0.00 | 0.26 / 0.33 / 0.34 / 0.34 | *leader* 100 | *leader* 100 |
|  | after | 12 | 0.00 | 0.40 / 0.86 / 0.97 / 0.98 | *leader* 100 | *leader* 100 |
| due to published | before | 7 | 1.3 | 3.2 / 8.8 / 11.3 / 11.6 | computing 51, sending 21, *leader* 12, *shared* 8, disk 5 | computing 32, sending 31, *shared* 17, *connection* 10, *peer* 4, *leader* 3 |
|  | after | 12 | 1.4 | 6.1 / 10.9 / 17.1 / 17.9 | sending 42, computing 19, *leader* 17, *peer* 9, disk 7, *memory* 3 | sending 56, *leader* 22, computing 10, *peer* 7 |

A round of a smaller model:

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| partial sums | before | 24 | 0.00 | 0.26 / 1.7 / 3.4 / 3.9 | computing 81, *peer* 7, *shared* 7, disk 4 | computing 75, *shared* 18, disk 6 |
|  | after | 34 | 0.00 | 0.49 / 5.0 / 21.1 / 21.2 | *shared* 41, computing 35, *thread* 15, disk 7 | *shared* 96 |
| copies | before | 24 | 0.05 | 0.31 / 0.85 / 1.4 / 1.4 | *peer* 60, sending 21, disk 12 | sending 73, disk 12, *peer* 7, *connection* 4, computing 4 |
|  | after | 34 | 0.03 | 0.63 / 2.5 / 6.5 / 7.5 | *peer* 61, sending 19, disk 10, *connection* 4, *other* 3 | *peer* 76, *connection* 16, sending 5 |
| due to published | before | 24 | 0.08 | 1.5 / 2.7 / 4.7 / 5.2 | computing 31, *leader* 26, *peer* 19, sending 14, disk 6 | computing 64, *shared* 13, *leader* 12, disk 5, sending 4 |
|  | after | 34 | 0.06 | 3.2 / 8.9 / 22.9 / 23.2 | *leader* 26, *peer* 17, *shared* 16, computing 16, *thread* 8, sending 6, disk 4, *connection* 4 | *shared* 88, *leader* 6 |

### With spread sums

| | Before | After |
| --- | --- | --- |
| Receipts a second | 398 | 424 |
| Online slots: training / without a lease, % | 97.4 / 1.1 | 97.0 / 1.3 |
| Each machine's cores: used / stolen | 2.2 / 0.3, 2.1 / 0.6, 2.7 / 0.3 | 3.4 / 0.4, 3.3 / 0.5 |
| Each machine receives, of about 247 MB/s | 136, 130, 92 | 187, 192 |

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| A lease's grant | before | 47,181 | 0.02 | 0.03 / 0.06 / 0.14 / 0.37 | *leader* 100 | *leader* 100 |
|  | after | 65,505 | 0.02 | 0.09 / 0.19 / 0.35 / 0.86 | *leader* 100 | *leader* 100 |
| Its hold | before | 44,109 | 0.00 | 25.6 / 83.1 / 138 / 150 | *timer* 99 | *timer* 100 |
|  | after | 66,130 | 0.00 | 24.1 / 77.2 / 134 / 150 | *timer* 99 | *timer* 100 |
| Its copies | before | 43,836 | 0.05 | 0.81 / 8.0 / 22.8 / 32.6 | *peer* 47, sending 24, computing 16, *leader* 12 | computing 78, sending 11, *peer* 10 |
|  | after | 65,042 | 0.05 | 1.5 / 15.7 / 37.8 / 69.1 | *peer* 57, sending 18, *leader* 12, computing 12 | *peer* 63, computing 19, sending 15 |
| Its commit | before | 43,826 | 0.03 | 0.23 / 0.61 / 4.3 / 290 | *leader* 100 | *offline box* 100 |
|  | after | 64,881 | 0.03 | 0.38 / 0.91 / 42.2 / 291 | *leader* 100 | *offline box* 100 |
| A large round's partial sums | before | 7 | 0.00 | 0.00 / 0.01 / 0.01 / 0.01 | *other* 46, *peer* 38, *shared* 8, disk 8 | computing 88, disk 12 |
|  | after | 12 | 0.00 | 0.04 / 1.7 / 2.8 / 2.9 | computing 83, disk 16 | *peer* 73, computing 15, disk 13 |
| Its reduction | before | 7 | 0.49 | 0.04 / 0.35 / 0.75 / 0.80 | disk 100 | sending 93, computing 6 |
|  | after | 12 | 0.55 | 0.05 / 1.1 / 3.2 / 3.5 | disk 98 | sending 97 |
| Its optimizer | before | 7 | 0.02 | 0.67 / 0.87 / 0.90 / 0.90 | computing 100 | computing 100 |
|  | after | 12 | 0.02 | 0.42 / 0.84 / 1.0 / 1.1 | computing 100 | computing 100 |
| Its copies | before | 7 | 0.74 | 0.96 / 1.6 / 1.6 / 1.6 | sending 76, *peer* 16, disk 7 | sending 88, *peer* 6, disk 5 |
|  | after | 12 | 0.85 | 2.0 / 3.8 / 6.5 / 6.8 | sending 74, *peer* 20, disk 4 | sending 87, *peer* 12 |
| From due to published | before | 7 | 1.2 | 2.2 / 2.8 / 3.1 / 3.1 | sending 41, computing 29, *leader* 19, *peer* 7, disk 4 | sending 46, computing 30, *leader* 17, disk 4, *peer* 3 |
|  | after | 12 | 1.4 | 3.9 / 8.2 / 10.4 / 10.6 | sending 39, computing 21, *leader* 17, *peer* 16, disk 6 | sending 62, computing 24, *leader* 7, *peer* 4 |
| The same of a smaller model | before | 24 | 0.08 | 0.58 / 1.3 / 2.3 / 2.3 | *leader* 43, sending 19, computing 16, *peer* 13, disk 7 | *peer* 62, sending 14, *leader* 11, computing 9 |
|  | after | 34 | 0.05 | 1.1 / 1.7 / 1.9 / 2.0 | *leader* 43, *peer* 27, sending 15, computing 10 | sending 41, *leader* 22, computing 13, *peer* 11, *shared* 5, *connection* 5 |

## `national` on three coordinators

`f2a9e080`, with 12 aggregators. One box in 100 is traced. *Restart* and *return* last from the end of the kill and of the cut-off until the next event, and *pause* includes the drain.
etcd's members defragmented 22 and 32 s apart, without an effect. Receipts lag grants by the hold, so they vary more.

| | steady | reconnection | kill | restart | cut-off | return | pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From, real s | 130 | 250 | 364 | 424 | 562 | 623 | 720 |
| Receipts a second | 10145 | 7608 | 8220 | 9160 | 10927 | 8470 | 3681 |
| Publish lag as the driver read it, s: half / 90% / last | 1.3 / 1.8 / 2.8 | 1.6 / 5.3 / 7.5 | 5.6 / 8.5 / 10.5 | 1.6 / 2.4 / 4.0 | 5.2 / 7.0 / 10.0 | 5.8 / 8.0 / 9.6 | 1.2 / 2.3 / 3.1 |
| Online slots without a lease, % | 0.8 | 6.6 | 2.7 | 1.1 | 3.8 | 2.2 | 82.0 |
| Busiest coordinator's cores: used / stolen | 5.1 / 0.4 | 5.8 / 0.2 | 7.5 / 0.2 | 7.1 / 0.2 | 7.2 / 0.3 | 6.3 / 0.2 | 4.1 / 0.1 |
| Cores of the cells' leaders | 6.04 | 7.09 | 6.57 | 6.88 | 7.31 | 7.12 | 4.65 |
| Cores of their followers | 2.98 | 3.64 | 2.68 | 4.02 | 3.02 | 4.19 | 2.38 |
| Cores of the root's leader | 0.40 | 0.47 | 0.45 | 0.46 | 0.49 | 0.49 | 0.46 |
| Cores of etcd | 1.72 | 1.85 | 1.20 | 2.26 | 1.32 | 2.33 | 1.89 |
| Cores of the cells' workers | 26.19 | 39.61 | 32.43 | 28.69 | 33.36 | 28.67 | 23.61 |
| Loop of a cell's leader: running / queued | 55% / 4% | 65% / 4% | 61% / 19% | 63% / 13% | 67% / 21% | 65% / 12% | 43% / 3% |
| Loop of a cell's worker: running / queued | 17% / 4% | 26% / 16% | 20% / 10% | 18% / 5% | 20% / 12% | 18% / 6% | 12% / 5% |

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | steady | 10,892 | 0.00 | 0.09 / 0.24 / 0.44 / 1.3 | *leader* 100 | *leader* 100 |
|  | reconnection | 10,495 | 0.00 | 0.17 / 0.58 / 2.1 / 4.6 | *leader* 100 | *leader* 100 |
|  | kill | 5,582 | 0.00 | 0.19 / 0.38 / 0.64 / 2.4 | *leader* 100 | *leader* 100 |
|  | restart | 12,887 | 0.00 | 0.15 / 0.33 / 0.51 / 0.81 | *leader* 100 | *leader* 100 |
|  | cut-off | 5,246 | 0.00 | 0.23 / 0.39 / 0.70 / 4.8 | *leader* 100 | *leader* 100 |
| commit | steady | 12,124 | 0.00 | 0.26 / 0.47 / 0.75 / 191 | *leader* 100 | *offline box* 93, *leader* 7 |
|  | reconnection | 8,240 | 0.00 | 0.32 / 0.98 / 22.6 / 255 | *leader* 100 | *offline box* 85, *leader* 15 |
|  | kill | 4,830 | 0.00 | 0.47 / 1.6 / 4.2 / 295 | *leader* 100 | *offline box* 97, *leader* 3 |
|  | restart | 12,327 | 0.00 | 0.37 / 0.69 / 1.2 / 292 | *leader* 100 | *offline box* 99 |
|  | cut-off | 6,645 | 0.00 | 0.59 / 0.99 / 2.5 / 296 | *leader* 100 | *offline box* 97, *leader* 3 |
| download | steady | 11,118 | 2.4 | 2.6 / 18.9 / 158 / 244 | sending 99 | *suspension* 83, sending 16 |
| training | steady | 11,245 | 48.2 | 48.9 / 101 / 187 / 246 | computing 100 | *suspension* 63, computing 37 |
| upload | steady | 11,222 | 0.48 | 1.0 / 2.4 / 4.8 / 98.8 | sending 100 | sending 78, *suspension* 22 |
| hold | steady | 12,171 | 0.00 | 13.9 / 42.4 / 59.8 / 60.2 | *timer* 100 | *timer* 100 |
| copies | steady | 12,173 | 0.00 | 0.03 / 0.07 / 0.13 / 0.64 | disk 36, *other* 30, computing 17, *peer* 17 | *peer* 31, disk 26, *other* 23, computing 18 |

A round:

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| seal | steady | 120 | 0.00 | 0.01 / 0.04 / 0.07 / 0.07 | *leader* 100 | *leader* 100 |
| partial sums | steady | 120 | 0.00 | 0.02 / 0.03 / 0.05 / 0.07 | disk 88, *shared* 10 | disk 92, *shared* 6 |
| reduction | steady | 120 | 0.00 | 0.00 / 0.00 / 0.00 / 0.00 |  | *shared* 80, *other* 20 |
| optimizer | steady | 120 | 0.00 | 0.00 / 0.01 / 0.03 / 0.03 | computing 86, *other* 9, *thread* 6 | computing 97 |
| copies | steady | 120 | 0.00 | 0.05 / 0.10 / 0.24 / 0.31 | *peer* 42, disk 22, *connection* 20, computing 13 | *peer* 85, *connection* 10, disk 4 |
| commit | steady | 120 | 0.00 | 0.03 / 0.06 / 0.10 / 0.12 | *leader* 100 | *leader* 100 |
| cells' parts | steady | 120 | 0.00 | 0.75 / 1.3 / 1.7 / 1.8 | *cells* 100 | *cells* 100 |
|  | reconnection | 113 | 0.00 | 1.00 / 4.7 / 6.2 / 6.8 | *cells* 100 | *cells* 100 |
|  | kill | 101 | 0.00 | 4.3 / 7.3 / 8.1 / 9.1 | *cells* 100 | *cells* 100 |
|  | restart | 120 | 0.00 | 1.0 / 1.7 / 3.0 / 3.3 | *cells* 100 | *cells* 100 |
|  | cut-off | 112 | 0.00 | 3.6 / 4.9 / 7.3 / 7.5 | *cells* 100 | *cells* 100 |
|  | pause | 325 | 0.00 | 0.51 / 1.7 / 2.1 / 2.3 | *cells* 100 | *cells* 100 |
| due to published | steady | 120 | 0.01 | 0.93 / 1.5 / 1.8 / 1.9 | *cells* 85, *leader* 6, disk 3 | *cells* 93, *leader* 4 |
|  | reconnection | 113 | 0.01 | 1.2 / 4.9 / 6.5 / 7.1 | *cells* 89, *leader* 4 | *cells* 96 |
|  | kill | 101 | 0.01 | 4.7 / 7.8 / 9.5 / 10.1 | *cells* 92, *leader* 6 | *cells* 88, *leader* 11 |
|  | restart | 120 | 0.01 | 1.1 / 1.9 / 3.3 / 3.7 | *cells* 88, *leader* 7 | *cells* 90, *leader* 4 |
|  | cut-off | 112 | 0.01 | 4.2 / 5.8 / 7.9 / 8.2 | *cells* 85, *leader* 12 | *cells* 93, *leader* 4 |
|  | pause | 325 | 0.01 | 0.66 / 1.8 / 2.3 / 2.6 | *cells* 81, *leader* 10, disk 5 | *cells* 91, *leader* 5 |

## `national` on five coordinators

`9f435180`, with 14 aggregators, at time scale 1.33.

| | steady | reconnection | kill | restart | cut-off | return | pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From, real s | 98 | 188 | 297 | 344 | 446 | 492 | 541 |
| Receipts a second | 13763 | 9706 | 10876 | 12403 | 13600 | 10241 | 4410 |
| Publish lag as the driver read it, s: half / 90% / last | 2.2 / 2.8 / 4.3 | 4.0 / 7.9 / 11.6 | 7.1 / 10.2 / 12.0 | 3.0 / 4.5 / 5.8 | 4.8 / 7.8 / 10.4 | 10.1 / 13.7 / 14.3 | 1.3 / 11.9 / 18.1 |
| Online slots without a lease, % | 1.4 | 13.5 | 1.8 | 1.7 | 1.9 | 8.7 | 84.6 |
| Busiest coordinator's cores: used / stolen | 4.3 / 0.2 | 4.4 / 0.8 | 5.6 / 0.5 | 5.6 / 0.5 | 6.2 / 0.3 | 5.6 / 0.2 | 3.7 / 1.1 |
| Cores of the cells' leaders | 8.76 | 8.97 | 8.22 | 8.74 | 8.67 | 7.74 | 5.53 |
| Cores of their followers | 4.52 | 4.58 | 5.40 | 5.88 | 5.53 | 6.66 | 3.23 |
| Cores of the root's leader | 0.53 | 0.55 | 0.52 | 0.49 | 0.49 | 0.37 | 0.44 |
| Cores of etcd | 2.79 | 3.00 | 2.36 | 3.28 | 2.42 | 4.40 | 3.14 |
| Cores of the cells' workers | 45.00 | 63.13 | 52.08 | 48.90 | 59.78 | 49.68 | 33.87 |
| Loop of a cell's leader: running / queued | 81% / 2% | 82% / 1% | 80% / 4% | 80% / 4% | 81% / 4% | 71% / 10% | 51% / 3% |
| Loop of a cell's worker: running / queued | 24% / 15% | 34% / 36% | 28% / 29% | 25% / 20% | 30% / 37% | 25% / 20% | 15% / 13% |

| Phase | Period | Count | Limit, s | Half / 90% / 99% / last, s | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| grant | steady | 10,429 | 0.00 | 0.16 / 0.29 / 0.45 / 1.2 | *leader* 100 | *leader* 100 |
|  | return | 5,539 | 0.00 | 0.26 / 0.48 / 0.79 / 1.5 | *leader* 100 | *leader* 100 |
| commit | steady | 12,291 | 0.00 | 0.39 / 0.58 / 0.82 / 123 | *leader* 100 | *offline box* 93, *leader* 7 |
|  | return | 4,979 | 0.00 | 0.60 / 7.3 / 19.6 / 212 | *leader* 100 | *offline box* 75, *leader* 25 |
| cells' parts | steady | 114 | 0.00 | 1.4 / 2.2 / 2.8 / 3.1 | *cells* 100 | *cells* 100 |
|  | reconnection | 198 | 0.00 | 3.2 / 7.1 / 10.1 / 11.1 | *cells* 100 | *cells* 100 |
|  | return | 16 | 0.00 | 9.2 / 11.5 / 13.0 / 13.3 | *cells* 100 | *cells* 100 |
|  | pause | 306 | 0.00 | 0.87 / 10.2 / 14.9 / 15.2 | *cells* 100 | *cells* 100 |
| due to published | steady | 114 | 0.01 | 1.7 / 2.3 / 3.3 / 3.6 | *cells* 87, *leader* 5 | *cells* 81, disk 7, *peer* 3 |
|  | reconnection | 198 | 0.01 | 3.5 / 7.4 / 10.9 / 11.3 | *cells* 93 | *cells* 98 |
|  | return | 16 | 0.01 | 9.8 / 13.2 / 13.7 / 13.7 | *cells* 90, *leader* 8 | *cells* 97 |
|  | pause | 306 | 0.01 | 1.0 / 10.5 / 15.4 / 15.7 | *cells* 90, *leader* 5 | *cells* 97 |

## How to repeat the runs

[Workloads](../docs/workloads.md#on-several-machines) has the commands, and `benchmarks/time_table` makes the tables. Every machine has 8 cores and 32 GB, and one more runs the driver. Times are workload seconds.

| | `national` | `consortium` |
| --- | --- | --- |
| Centre | The fastest 3 of 15 machines as coordinators, or 5 of 19 | 3 machines, each capped at 2 Gbit/s in both directions |
| `lomara init --fleet` | `--separate-coordinators --cells 12 --workers 1`. No site is in the root. | `--workers 8`, and a zone for each |
| Boxes | 18 machines, or 22 at time scale 1.33, with 8 shards each | 14 machines 30 ms away, with at most 3 sites each, and a shard for each 400 boxes |
| Gateways | None | One at each site, with `spool_budget_mb = 19000` and a worker for each 1,000 boxes |
| Workload | `--size-scale 0.001`, with `duration_seconds = 720`. The shares need about 700. | `--encoding quantized`, for 1,200 s |
| Faults | The reconnection at 250. The root leader's machine is killed from 364 to 424, and cut off from 563 to 624. With five: 397 to 458, and 594 to 655. | The leader's machine is cut off and killed for good at 590. |
| Time with the drain, and then for `lomara verify` | 17 minutes; up to 32, with 12 GB | 25 minutes; under 1 |
