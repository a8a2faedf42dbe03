# Where the time goes

**The question for separate machines:** in `consortium` at full size, which phase of a lease and of a round takes the time, what does it wait for, and how far is that from what
the machines' links, disks and cores allow, before and after the loss of the leader's zone? Loopback has no link to fill, and one machine cannot lose a third of its disks and network.

Three central machines [did not survive that loss](full-size.md#three-machines-and-nine) in any earlier run, so they may give no complete phases after it. Nine did. The smallest cluster that
gives both tables has both centres, each with a driver and 14 machines for the 40 sites, because more than three gateways fill a disk.

## The run

Both ran `8e513718`, which is 0.5.0 with the next cluster version's number, with `benchmarks/time_table` around its unchanged programs: `consortium --encoding quantized` for 1,200 s, at full size. That is 12,000 boxes, 40 gateways with
`spool_budget_mb = 19000`, models of 2 to 200 MB, and a round trip of 30 ms to the centre. At 589 s the leader's zone was cut off and killed for good. *Before* is 150 to 588 s, and *after* is 588 to 1,200 s.
Each figure is from one run. The boxes are simulated, on real connections, and the driver pulls and recomputes every version.

| | Three machines of 8 cores, with 4 workers each | Three coordinators of 2 cores, and six aggregators of 4 with 3 workers each |
| --- | --- | --- |
| Promises, except the cut-off minority's, which was not evaluated | All kept, over 524,014 leases | All kept, over 521,453 |
| `worst_share`; `worst_useful_share` | 0.966; 0.958 | 0.952; 0.942 |
| `updates_per_hour`, beside the bound of 105,105 | 99,147 | 99,946 |
| Online slots' time spent training, before and after | 97.4%, 96.5% | 97.4%, 97.0% |
| Longest publish lag before, beside that round's limit | 4.8 s; 0.54 s | 9.6 s; 1.2 s |
| The same after | **19.9 s**; 0.82 s. The driver read it after 21.9 s. | **76.8 s**; 1.2 s |
| Least time for two copies of the 438 s of updates before: links / disks / cores | 104 / 13 / 11 s | 53 / 6 / 11 s |
| The same for the 612 s after | 236 / 32 / 23 s | 102 / 11 / 23 s |
| Leaders lost without a fault | 3, and 1 in the drain | None |
| An idle aggregator receives, MB/s | 595 (the lost one), 363 and 582 | 285 to 664 |
| It writes and syncs, GB/s | 2.4 to 5.6 | 3.0 to 6.7 |
| One core adds float32, GB/s | 5.5 to 17 | 7.7 to 18 |

**We expected three machines to collapse, and they did not.** These links were faster than the 250 MB/s of the earlier runs' machines, on which the survivors' 441 MB/s would have been 88% of both links.
So this is no gain of the code, and a later comparison must run old and new on the same machines. They are virtual, their tunnels use their own cores, and other tenants took 0.3 to 0.5 of a central machine's 8 cores.

## What the tables say

1. **The fleet is within 4% of its limit,** which is training in every online slot. Slots without a lease were 1.1% to 1.8%, and transfers under 2%.
2. **The centre mostly waits.** After the loss the two survivors used 4.4 and 3.7 of 8 cores, and their disks were under 30% busy. Their links are the nearest limit: 47% of it on average, 66% on the slower one, and all of it at peaks.
   They received 2.4 times the 182 MB/s that the boxes uploaded. Two copies are 2.0, and most of the rest is compaction's dense sums.
3. **A gateway's sum waits for a byte budget, not for hardware.** After the loss that was 60% of the aggregator's time up to the 90%, and with admission 98% of the slowest 1%. The 90% of an update's copies rose from 8.8 to 52 s.
   By the code, `GatewaySumReceiver` reserves a sum's dense size, also for a packed one, from 200 MB a worker, and holds that until the copy is synced. So a worker stores one sum of a 200 MB model at a time.
   The tracer does not separate that budget from the 400 MB of a job's admitted sums. 97% of the slowest were on one survivor, the one with the faster link.
4. **The median large round is 6 times its limit before the loss, and 9 times after.** Its copies are the largest part: the model and its dense residual share the link with sums. The optimizer takes 0.6 to 1.0 s, against 0.03 s for one pass over its bytes.
5. **Two survivors still lose their quorum.** Leaders were lost at 600, 626 and 931 s, the first during the repairs and the other two while the five largest tasks' versions were stored.
   Pings between the two then took up to 160 ms, under etcd's election timeout of 400 ms, so their delay alone does not explain it. Lost pings and TCP retransmissions were not counted.
   The outage from 625 to 635 s is the commit phase of the four slowest rounds.
6. **Each new leader ordered three finished aggregations again,** at 635 and at 933 s, just before it committed their results. The repetitions ran to their end, for up to 19 s, and stored up to 1 GB more on the same links.
7. **On nine machines, the lag of 77 s was a timeout.** Three `AddSums` that began 4 s after the loss waited 38 to 74 s for a peer, probably for a sum's holder in the lost zone. The two 200 MB rounds'
   partial sums waited behind such additions until the leader moved them after 60 s. Without those two rounds, the longest lag was 12.8 s. More machines also make a round slower: the reduction's ranges are about 130 MB/s more, and its median rises from 0.1 to 1.4 s.
8. **A receipt's latency is mostly the hold, which is by design,** until the copies queue. A typical grant, seal or commit takes 0.04 to 0.3 s before the loss. The leader paces its batches at 9 a second, and one commits in 10 to 30 ms.

## How to read them

A phase counts in the period in which it ended, and only if it completed. The work is a stream without a common start, so half, 90% and last are of its occurrences, and half and 99% are the typical one and the slowest 1%.
*Machines' means* ranks the boxes, the gateways or the central machines by their own mean. The last column also names the task or machine that has over a fifth of the slowest 1%. Shares under 3% are omitted.

Computing is the time in a compute thread, disk the time in a disk call, and sending the time in which a body is sent or received. For a box they are its simulated training and link. Of concurrent activities, the first of those three counts. Waits are in italics:

| Wait | For |
| --- | --- |
| *peer*, *connection* | Another server's reply, which includes the bytes still in the socket's buffer; a connection to it |
| *leader* | The leader's next batch, its commit and its delivery |
| *memory*, *admission*, *thread* | A byte budget; the site's previous sum of the job, or a congested worker; a free compute thread |
| *shared* | An addition or a load that another operation started |
| *timer*, *suspension*, *offline box*, *retry* | The gateway's send time; the scheduler; the box's dropout; an earlier attempt on another worker |
| *other* | Nothing that is traced, mostly the event loop |

The limit is the median, over a phase's occurrences, of the least time for the same bytes on the median aggregator's idle hardware:

| Phase | Limit |
| --- | --- |
| grant; commit of an update | The coordinators' least round trip and one fsync, plus half of or a whole round trip to the site |
| download, upload; training | Its bytes on the box's whole link; its time without suspensions |
| hold, partial sums | 0. A sum can leave at once, and all but the last can be added before the seal. |
| copies of an update | One round trip to the site, and its stored sum on the link |
| seal; commit of a round | The coordinators' least round trip and one fsync |
| reduction | One dense total on the link. A reducer that has all sums needs none, and is faster. |
| optimizer | Adding and hashing the model and its residual once, on one core. The rounding of the patch is not counted. |
| copies of a round | The model, its residual and its patch on the link. Five large rounds together need 1.6 s of both survivors' links. |
| Two copies of all updates | Twice the uploaded bytes, over the live aggregators' total receive rate or disk rate; for cores, 3.35 CPU seconds a GB for TLS and direct writes, which omits decoding |

Clocks may differ by 0.1 s, which blurs the grant, the seal and the commits. The tracer's cost was not isolated; an earlier run without it had 100,051 updates an hour on nine machines.

## Three machines

### A lease

Hold and copies are at the gateway. No lease waited over 0.03 s for its box's previous receipt.

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| grant | before | 187,635 | 0.02 | 0.04 / 0.07 / 0.15 / 0.51 | 0.04 / 0.07 / 0.13 | *leader* 100 | *leader* 100; pneumonia 22 |
| | after | 260,836 | 0.02 | 0.07 / 0.20 / 0.60 / 1.5 | 0.10 / 0.14 / 0.33 | *leader* 100 | *leader* 100 |
| download | before | 187,636 | 0.06 | 0.07 / 0.55 / 1.4 / 134 | 0.16 / 0.42 / 11.9 | sending 73, *peer* 26 | sending 62, *peer* 23, *suspension* 11, *other* 5; pneumonia 32 |
| | after | 260,714 | 0.06 | 0.08 / 0.96 / 2.5 / 68.4 | 0.26 / 0.69 / 3.8 | sending 79, *peer* 19 | sending 88, *peer* 10; pneumonia 39 |
| training | before | 185,039 | 49.1 | 49.3 / 79.5 / 151 / 419 | 53.9 / 74.1 / 153 | computing 100 | computing 54, *suspension* 46; triage-acuity 49 |
| | after | 256,009 | 49.2 | 49.3 / 78.6 / 114 / 256 | 53.3 / 70.7 / 153 | computing 100 | computing 86, *suspension* 14; triage-acuity 55 |
| upload | before | 185,031 | 0.06 | 0.21 / 1.7 / 3.8 / 116 | 0.58 / 1.1 / 14.9 | sending 93, *peer* 6 | sending 77, *suspension* 22; pneumonia 48 |
| | after | 255,963 | 0.06 | 0.21 / 1.8 / 3.9 / 84.9 | 0.58 / 1.1 / 6.6 | sending 93, *peer* 7 | sending 88, *suspension* 10; pneumonia 49 |
| hold | before | 173,714 | 0.00 | 19.8 / 77.9 / 141 / 169 | 33.9 / 35.8 / 37.5 | *timer* 100 | *timer* 100; pneumonia 29 |
| | after | 257,224 | 0.00 | 17.1 / 68.6 / 121 / 176 | 28.1 / 29.4 / 30.8 | *timer* 99 | *timer* 100; nodule 23 |
| copies | before | 172,431 | 0.04 | 1.5 / 8.8 / 25.4 / 62.4 | 2.7 / 3.9 / 4.7 | *peer* 58, sending 18, computing 14, *leader* 7 | *peer* 76, sending 11, computing 10; nodule 57; site-0 29 |
| | after | 257,938 | 0.04 | 4.4 / 51.6 / 129 / 230 | 15.3 / 23.2 / 35.0 | *peer* 69, *memory* 13, *leader* 8, sending 6, computing 4 | *memory* 71, *peer* 27; fracture 46; site-8 24 |
| commit | before | 172,375 | 0.03 | 0.22 / 0.44 / 21.3 / 298 | 1.7 / 2.2 / 2.7 | *leader* 100 | *offline box* 100 |
| | after | 258,405 | 0.03 | 0.29 / 1.2 / 69.3 / 323 | 2.4 / 2.8 / 3.0 | *leader* 100 | *offline box* 99 |

The slowest downloads, trainings and uploads were suspended, or had a task with more bytes or longer training. The slowest copies queued at one aggregator, and the slowest commits belong to boxes that had dropped out.

### A round of a model of 80 MB or more

The seal lasts from the due time until the reducer starts. There are too few rounds for a slowest 1%, so the last column is the slowest round.

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seal | before | 7 | 0.00 | 0.13 / 0.17 / 0.19 / 0.19 | 0.13 / 0.14 / 0.15 | *leader* 100 | *leader* 100; mitosis; central-2 |
| | after | 12 | 0.00 | 0.19 / 0.55 / 0.58 / 0.58 | 0.25 / 0.29 / 0.30 | *leader* 100 | *leader* 100; ejection-fraction; central-2 |
| partial sums | before | 7 | 0.00 | 0.00 / 0.18 / 0.26 / 0.27 | 0.04 / 0.12 / 0.15 | disk 74, *shared* 17, *other* 9 | computing 52, disk 43; fracture; central-1 |
| | after | 12 | 0.00 | 0.01 / 0.66 / 0.72 / 0.72 | 0.14 / 0.25 / 0.27 | disk 45, *shared* 44, *other* 10 | disk 94, computing 6; nodule; central-2 |
| reduction | before | 7 | 0.21 | 0.08 / 1.0 / 1.1 / 1.1 | 0.05 / 0.83 / 1.0 | sending 54, *peer* 16, disk 14, *connection* 7, *shared* 5, *other* 4 | sending 84, computing 9, disk 5; tumor-grade; central-1 |
| | after | 12 | 0.23 | 0.08 / 0.23 / 1.4 / 1.6 | 0.19 / 0.23 / 0.24 | disk 83, *other* 9, *shared* 7 | sending 94, computing 4; ejection-fraction; central-2 |
| optimizer | before | 7 | 0.02 | 1.0 / 1.5 / 1.7 / 1.7 | 0.99 / 1.2 / 1.3 | computing 100 | computing 100; nodule; central-0 |
| | after | 12 | 0.03 | 0.60 / 1.2 / 1.8 / 1.9 | 0.76 / 0.87 / 0.90 | computing 100 | computing 100; tumor-grade; central-1 |
| copies | before | 7 | 0.42 | 1.9 / 2.5 / 3.2 / 3.3 | 1.9 / 2.0 / 2.0 | sending 70, *peer* 15, disk 7, *other* 3 | sending 90, *peer* 6; pneumonia; central-2 |
| | after | 12 | 0.48 | 5.0 / 8.7 / 11.9 / 12.2 | 4.8 / 5.6 / 5.8 | sending 72, *peer* 24 | sending 70, *peer* 29; nodule; central-2 |
| commit | before | 7 | 0.00 | 0.16 / 0.29 / 0.40 / 0.41 | 0.16 / 0.25 / 0.27 | *leader* 100 | *leader* 100; fracture; central-1 |
| | after | 12 | 0.00 | 0.71 / 9.6 / 11.6 / 11.9 | 3.4 / 3.5 / 3.5 | *leader* 100 | *leader* 100; tumor-grade; central-1 |
| due to published | before | 7 | 0.65 | 4.1 / 4.8 / 4.8 / 4.8 | 3.1 / 4.4 / 4.8 | sending 48, computing 29, *leader* 8, *peer* 7, disk 5 | sending 42, computing 27, *peer* 12, *leader* 12, disk 5; fracture; central-1 |
| | after | 12 | 0.74 | 7.0 / 18.0 / 19.7 / 19.9 | 9.6 / 10.6 / 10.8 | sending 45, *leader* 29, *peer* 14, computing 8, disk 3 | *leader* 61, sending 20, computing 10, *peer* 6; tumor-grade; central-1 |

### A round of a smaller model

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seal | before | 24 | 0.00 | 0.08 / 0.13 / 0.15 / 0.16 | 0.08 / 0.09 / 0.09 | *leader* 100 | *leader* 100; staffing; central-1 |
| | after | 34 | 0.00 | 0.23 / 1.2 / 4.8 / 6.0 | 0.53 / 0.66 / 0.70 | *leader* 100 | *leader* 100; hypotension; central-2 |
| partial sums | before | 24 | 0.00 | 0.00 / 1.7 / 1.9 / 1.9 | 0.14 / 0.95 / 1.2 | *peer* 63, computing 27, disk 8 | *peer* 99; hypotension; central-1 |
| | after | 34 | 0.00 | 0.01 / 2.3 / 8.1 / 10.6 | 0.88 / 1.2 / 1.3 | *thread* 32, *shared* 31, disk 19, computing 13, *other* 6 | *shared* 97; triage-acuity; central-1 |
| reduction | before | 24 | 0.01 | 0.02 / 0.26 / 0.53 / 0.55 | 0.05 / 0.21 / 0.26 | *peer* 38, sending 34, disk 19, *other* 3 | *peer* 80, sending 20; hypotension; central-1 |
| | after | 34 | 0.01 | 0.01 / 0.08 / 1.4 / 1.9 | 0.10 / 0.17 / 0.18 | disk 57, *shared* 26, *other* 17 | sending 41, *other* 32, *peer* 16, computing 11; arrhythmia; central-1 |
| optimizer | before | 24 | 0.00 | 0.04 / 0.13 / 0.34 / 0.40 | 0.04 / 0.08 / 0.09 | computing 99 | computing 100; admission; central-2 |
| | after | 34 | 0.00 | 0.14 / 0.64 / 0.96 / 1.0 | 0.22 / 0.23 / 0.23 | computing 77, *thread* 23 | *thread* 61, computing 39; complaint; central-2 |
| copies | before | 24 | 0.03 | 0.19 / 0.49 / 0.87 / 0.97 | 0.25 / 0.29 / 0.30 | sending 51, *peer* 28, disk 12, *connection* 5 | *peer* 45, sending 39, *connection* 13; triage-acuity; central-2 |
| | after | 34 | 0.02 | 0.79 / 2.0 / 5.4 / 5.5 | 1.1 / 1.4 / 1.5 | *peer* 49, sending 34, disk 10, *other* 3 | *connection* 39, sending 31, *peer* 26, *other* 4; sepsis; central-2 |
| commit | before | 24 | 0.00 | 0.14 / 0.18 / 0.22 / 0.23 | 0.14 / 0.15 / 0.15 | *leader* 100 | *leader* 100; bed-occupancy; central-2 |
| | after | 34 | 0.00 | 0.20 / 0.49 / 2.8 / 3.0 | 0.41 / 0.55 / 0.59 | *leader* 100 | *leader* 100; triage-acuity; central-1 |
| due to published | before | 24 | 0.04 | 0.73 / 2.3 / 2.9 / 3.1 | 0.69 / 1.7 / 1.9 | *leader* 30, *peer* 26, sending 21, computing 15, disk 6 | *peer* 80, *leader* 7, sending 5, *connection* 5; hypotension; central-1 |
| | after | 34 | 0.03 | 2.3 / 6.4 / 13.9 / 16.5 | 3.2 / 3.3 / 3.4 | *leader* 28, *peer* 21, sending 16, computing 10, *thread* 9, disk 6, *connection* 4, *shared* 4 | *shared* 63, *leader* 19, sending 9, computing 4; triage-acuity; central-1 |

The slowest rounds after the loss, with their phases in the order above:

| Task | Reducer | Due at, s | Lag / limit, s | Its six phases, s | In % |
| --- | --- | --- | --- | --- | --- |
| tumor-grade, 150 MB | central-1 | 616 | 19.9 / 0.82 | 0.35 / 0.00 / 0.07 / 1.9 / 5.8 / 11.9 | *leader* 61, sending 20, computing 10, *peer* 6 |
| ejection-fraction, 120 MB | central-2 | 618 | 18.0 / 0.66 | 0.58 / 0.69 / 1.6 / 0.33 / 6.5 / 8.3 | *leader* 49, *peer* 25, sending 22 |
| pneumonia, 200 MB | central-2 | 618 | 17.5 / 1.1 | 0.33 / 0.00 / 0.09 / 1.0 / 6.3 / 9.8 | *leader* 58, sending 31, computing 6, *peer* 4 |
| nodule, 200 MB | central-2 | 619 | 17.3 / 1.1 | 0.57 / 0.72 / 0.00 / 0.57 / 9.0 / 6.4 | *leader* 41, sending 31, *peer* 21, disk 4, computing 4 |
| triage-acuity, 50 MB | central-1 | 917 | 16.5 / 0.27 | 0.12 / 10.6 / 0.01 / 0.69 / 2.0 / 3.0 | *shared* 63, *leader* 19, sending 9, computing 4 |
| nodule, 200 MB | central-2 | 928 | 14.5 / 1.1 | 0.13 / 0.07 / 0.07 / 1.3 / 12.2 / 0.74 | sending 59, *peer* 25, computing 9, *leader* 6 |

### Each kind of server

| Phase | Loss | Count | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| Aggregator: extend a subtotal | before | 8,449 | 0.02 / 0.17 / 1.1 / 9.9 | 0.06 / 0.15 / 0.17 | computing 70, *peer* 15, disk 6, *shared* 4, *other* 4 | computing 88, *shared* 4, *peer* 4; central-2 42 |
| | after | 7,535 | 0.05 / 0.59 / 2.3 / 23.5 | 0.19 / 0.27 / 0.29 | computing 71, *shared* 12, *other* 6, *thread* 5, disk 5 | computing 81, *shared* 8, *peer* 5, disk 4; central-1 63 |
| Aggregator: compact | before | 479 | 0.45 / 2.6 / 13.3 / 21.7 | 1.2 / 1.6 / 1.7 | sending 51, *peer* 24, computing 18, disk 5 | computing 83, sending 7, *shared* 3, disk 3; central-0 60 |
| | after | 501 | 1.3 / 5.0 / 12.2 / 40.7 | 2.2 / 2.2 / 2.2 | sending 40, *peer* 26, computing 23, disk 5, *shared* 3 | computing 59, *peer* 14, sending 10, disk 8, *shared* 8; central-2 67 |
| Aggregator: serve a patch | before | 1,180 | 0.01 / 0.64 / 3.5 / 3.5 | 0.25 / 0.37 / 0.40 | sending 84, *admission* 13 | *admission* 87, *shared* 8, *other* 6; central-2 100 |
| | after | 1,871 | 0.00 / 0.64 / 1.8 / 18.0 | 0.41 / 0.64 / 0.70 | sending 72, *admission* 16, *shared* 6, *other* 4 | sending 50, *shared* 26, *connection* 13, *peer* 9; central-2 58 |
| Aggregator: take a copy | before | 30,809 | 0.03 / 0.17 / 1.00 / 5.5 | 0.07 / 0.09 / 0.09 | sending 57, disk 40, *other* 3 | sending 72, *memory* 24, disk 4; central-0 40 |
| | after | 29,545 | 0.15 / 0.61 / 2.5 / 17.3 | 0.42 / 0.54 / 0.57 | disk 49, sending 49 | sending 49, *memory* 48; central-1 78 |
| Aggregator: take a version's copy | before | 26 | 0.70 / 1.9 / 2.9 / 3.2 | 0.89 / 1.2 / 1.3 | *peer* 85, *memory* 9, disk 4 | *memory* 56, *peer* 42; central-0 |
| | after | 48 | 3.1 / 12.3 / 16.8 / 17.2 | 4.0 / 5.6 / 6.0 | *peer* 62, *memory* 35 | *memory* 94, *peer* 5; central-1 |
| Aggregator: take a gateway's sum, and store it twice | before | 30,142 | 0.15 / 2.0 / 16.9 / 62.1 | 1.0 / 4.8 / 5.8 | *memory* 32, sending 23, *peer* 17, computing 7, *admission* 7, disk 6, *other* 5 | *memory* 81, *admission* 14, sending 4; central-1 58 |
| | after | 28,822 | 1.1 / 9.9 / 66.1 / 163 | 4.6 / 7.8 / 8.6 | *memory* 60, *peer* 17, *admission* 9, sending 7 | *memory* 64, *admission* 34; central-2 97 |
| Aggregator: repair a copy | before | 11 | 0.01 / 0.10 / 0.18 / 0.19 | 0.03 / 0.09 / 0.11 | disk 99 | disk 100; central-2 |
| | after | 133 | 0.66 / 8.0 / 16.1 / 35.5 | 2.9 / 3.5 / 3.6 | sending 82, *peer* 7, disk 5, *other* 4 | sending 98; central-1 50 |
| Leader: commit a batch | before | 3,966 | 0.01 / 0.03 / 0.08 / 0.23 | 0.02 / 0.02 / 0.02 | *peer* 75, *other* 25 | *peer* 91, *other* 9; central-0 100 |
| | after | 4,806 | 0.03 / 0.09 / 0.31 / 1.5 | 0.05 / 0.08 / 0.08 | *peer* 82, *other* 18 | *peer* 97; central-1 57 |
| Gateway: deliver a sum | before | 30,145 | 0.38 / 2.4 / 18.0 / 62.4 | 1.3 / 1.5 / 1.5 | *peer* 68, *leader* 28 | *peer* 91, *memory* 5; ejection-fraction 22 |
| | after | 28,822 | 1.5 / 14.0 / 81.8 / 230 | 6.3 / 7.2 / 7.8 | *peer* 80, *leader* 16 | *peer* 63, *memory* 35; triage-acuity 34 |
| Gateway: load a patch or model | before | 7,384 | 0.00 / 0.16 / 3.1 / 4.4 | 0.09 / 0.11 / 0.17 | disk 46, *peer* 26, computing 12, sending 12, *other* 4 | *peer* 90, *connection* 3; staffing 53 |
| | after | 21,368 | 0.00 / 0.07 / 0.74 / 2.0 | 0.04 / 0.04 / 0.05 | disk 75, *peer* 14, computing 7 | sending 60, *peer* 29, disk 6; nodule 24 |

*Other* cores are the kernel, the tunnel and the sampler. The busiest loop is one process's main thread. The machine `sites-0` has the largest site, with 1,985 boxes, and no site's machine used over 43% of its cores.

| Machine | Loss | Cores: used / stolen / all | Of the used | Busiest loop: running / queued | Received MB/s: mean / peak / limit | Sent | Disk MB/s: written / read / limit | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| central-0 | before | 2.5 / 0.4 / 8 | aggregator 1.2, coordinator 0.4, etcd 0.1, other 0.8 | 38% / 2% | 144 / 387 / 595 | 80 / 381 / 862 | 161 / 59 / 5630 | 12% |
| central-1 | before | 2.7 / 0.3 / 8 | aggregator 1.5, coordinator 0.2, etcd 0.1, other 0.9 | 23% / 4% | 112 / 297 / 363 | 71 / 321 / 631 | 132 / 35 / 2436 | 15% |
| | after | 4.4 / 0.5 / 8 | aggregator 2.5, coordinator 0.4, etcd 0.1, other 1.4 | 39% / 7% | 239 / 400 / 363 | 122 / 298 / 631 | 268 / 61 / 2436 | 28% |
| central-2 | before | 2.8 / 0.4 / 8 | aggregator 1.8, coordinator 0.1, etcd 0.1, other 0.8 | 20% / 5% | 147 / 396 / 582 | 117 / 306 / 1016 | 190 / 63 / 4571 | 14% |
| | after | 3.7 / 0.5 / 8 | aggregator 2.3, coordinator 0.3, etcd 0.1, other 1.0 | 29% / 4% | 202 / 495 / 582 | 181 / 643 / 1016 | 264 / 139 / 4571 | 18% |
| sites-0 | before | 2.9 / 0.7 / 8 | fleet 1.4, gateway 1.5, other 0.0 | 28% / 3% | 0 / 6 | 23 / 125 | 40 / 18 / 5071 | 13% |
| | after | 3.1 / 0.6 / 8 | fleet 1.5, gateway 1.6, other 0.0 | 30% / 2% | 0 / 15 | 27 / 158 | 39 / 20 / 5071 | 13% |

| What the aggregators received, MB/s | Before | After | On nine machines, before | After |
| --- | --- | --- | --- | --- |
| Gateways' sums | 152 | 169 | 159 | 168 |
| Their copies | 170 | 188 | 174 | 186 |
| Copies of compacted sums | 60 | 51 | 52 | 53 |
| Ranges of subtotals | 10 | 0 | 146 | 126 |
| Copies of versions | 6 | 10 | 6 | 9 |
| Fetched blobs, with repairs | 1 | 9 | 7 | 26 |

## Nine machines

The boxes' own phases are as above.

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| grant | before | 187,685 | 0.02 | 0.05 / 0.09 / 0.18 / 0.60 | 0.05 / 0.07 / 0.14 | *leader* 100 | *leader* 100 |
| | after | 262,392 | 0.02 | 0.09 / 0.16 / 0.34 / 1.6 | 0.10 / 0.13 / 0.21 | *leader* 100 | *leader* 100 |
| hold | before | 174,180 | 0.00 | 20.1 / 77.6 / 141 / 176 | 34.0 / 35.6 / 36.8 | *timer* 100 | *timer* 100; fracture 30 |
| | after | 258,593 | 0.00 | 19.0 / 73.2 / 129 / 179 | 30.7 / 32.6 / 33.7 | *timer* 99 | *timer* 100; fracture 32 |
| copies | before | 172,658 | 0.04 | 1.0 / 7.2 / 20.0 / 44.4 | 1.9 / 2.9 / 4.2 | *peer* 55, sending 20, *leader* 11, computing 11 | *peer* 50, computing 36, sending 8, *memory* 5; pneumonia 46; site-1 33 |
| | after | 257,532 | 0.04 | 1.4 / 10.7 / 33.8 / 75.4 | 3.5 / 4.7 / 6.2 | *peer* 62, sending 14, computing 11, *leader* 10 | *peer* 63, *memory* 27, sending 6, computing 4; nodule 33 |
| commit | before | 172,326 | 0.03 | 0.23 / 0.48 / 2.3 / 299 | 1.5 / 2.0 / 2.7 | *leader* 100 | *offline box* 100 |
| | after | 257,479 | 0.03 | 0.28 / 0.62 / 37.7 / 300 | 1.9 / 2.4 / 2.6 | *leader* 100 | *offline box* 100 |

A round of a model of 80 MB or more:

| Phase | Loss | Count | Limit, s | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seal | before | 7 | 0.00 | 0.13 / 0.18 / 0.20 / 0.20 | 0.13 / 0.18 / 0.20 | *leader* 100 | *leader* 100; pneumonia; aggregator-4 |
| | after | 12 | 0.00 | 0.16 / 0.77 / 53.9 / 60.4 | 0.41 / 9.8 / 12.2 | *leader* 100 | *retry* 100; nodule; aggregator-1 |
| partial sums | before | 7 | 0.00 | 0.01 / 0.02 / 0.02 / 0.02 | 0.01 / 0.02 / 0.02 | disk 78, *peer* 12, *other* 8 | disk 95, *other* 5; pneumonia; aggregator-4 |
| | after | 12 | 0.00 | 0.34 / 7.4 / 53.6 / 59.2 | 2.4 / 16.5 / 20.0 | *shared* 27, *peer* 25, computing 24, sending 13, disk 7 | *peer* 55, *shared* 38, computing 4, disk 3; pneumonia; aggregator-4 |
| reduction | before | 7 | 0.23 | 1.4 / 2.6 / 3.1 / 3.1 | 1.7 / 2.8 / 3.1 | sending 66, *peer* 25, *connection* 5 | *peer* 68, sending 31; tumor-grade; aggregator-5 |
| | after | 12 | 0.26 | 1.7 / 4.5 / 5.8 / 6.0 | 2.4 / 2.5 / 2.6 | sending 82, *peer* 13 | sending 56, *peer* 43; tumor-grade; aggregator-5 |
| optimizer | before | 7 | 0.03 | 0.52 / 2.1 / 2.4 / 2.4 | 1.1 / 2.1 / 2.4 | computing 100 | computing 100; pneumonia; aggregator-4 |
| | after | 12 | 0.03 | 0.88 / 1.8 / 2.5 / 2.6 | 0.96 / 1.6 / 1.7 | computing 100 | computing 100; fracture; aggregator-4 |
| copies | before | 7 | 0.47 | 1.7 / 3.9 / 4.5 / 4.5 | 2.0 / 3.8 / 4.5 | sending 80, *peer* 12, disk 6 | sending 76, *peer* 14, disk 8; pneumonia; aggregator-4 |
| | after | 12 | 0.54 | 3.2 / 5.2 / 5.4 / 5.5 | 3.5 / 3.7 / 3.8 | sending 69, *peer* 17, disk 7, *other* 4 | sending 91, *peer* 7; tumor-grade; aggregator-5 |
| commit | before | 7 | 0.00 | 0.17 / 0.26 / 0.28 / 0.28 | 0.18 / 0.25 / 0.28 | *leader* 100 | *leader* 100; pneumonia; aggregator-4 |
| | after | 12 | 0.00 | 0.15 / 0.30 / 0.41 / 0.42 | 0.19 / 0.22 / 0.22 | *leader* 100 | *leader* 100; fracture; aggregator-4 |
| due to published | before | 7 | 0.74 | 5.1 / 8.3 / 9.5 / 9.6 | 5.4 / 8.7 / 9.6 | sending 51, *peer* 20, computing 18, *leader* 6, disk 3 | sending 53, computing 26, *peer* 9, *leader* 5, disk 4; pneumonia; aggregator-4 |
| | after | 12 | 0.84 | 7.8 / 62.6 / 75.8 / 76.8 | 20.9 / 26.8 / 28.3 | sending 56, computing 17, *peer* 15, *leader* 5, disk 3 | *retry* 78, sending 12, *peer* 7; nodule; aggregator-1 |

| Phase | Loss | Count | Half / 90% / 99% / last, s | Machines' means: half / 90% / last | Up to the 90%, in % | The slowest 1%, in % |
| --- | --- | --- | --- | --- | --- | --- |
| Aggregator: compact | before | 479 | 0.47 / 3.1 / 11.2 / 18.8 | 1.3 / 2.5 / 3.0 | sending 64, *peer* 20, computing 10, disk 4 | sending 48, *peer* 27, computing 21; aggregator-3 80 |
| | after | 629 | 0.76 / 3.8 / 15.0 / 27.5 | 1.2 / 3.0 / 3.6 | sending 57, *peer* 24, computing 12, disk 4 | *peer* 64, computing 17, sending 17; aggregator-1 86 |
| Aggregator: take a gateway's sum, and store it twice | before | 32,172 | 0.10 / 0.94 / 8.7 / 44.0 | 0.39 / 0.88 / 1.2 | sending 41, *peer* 19, *memory* 11, disk 10, computing 8, *other* 6, *admission* 4 | *memory* 89, sending 4, *admission* 4; aggregator-3 77 |
| | after | 43,639 | 0.17 / 2.5 / 15.8 / 75.2 | 1.1 / 1.6 / 1.7 | *memory* 30, sending 23, *peer* 15, *admission* 8, disk 8, computing 7, *other* 7 | *memory* 91, sending 4, *admission* 3; aggregator-4 74 |
| Leader: commit a batch | before | 3,871 | 0.03 / 0.05 / 0.11 / 0.48 | 0.03 / 0.03 / 0.03 | *peer* 82, *other* 18 | *peer* 91, *other* 9; coordinator-0 100 |
| | after | 5,103 | 0.04 / 0.09 / 0.19 / 0.58 | 0.04 / 0.05 / 0.05 | *peer* 85, *other* 15 | *peer* 93, *other* 7; coordinator-2 100 |
| Gateway: deliver a sum | before | 32,181 | 0.34 / 1.3 / 10.8 / 44.4 | 0.82 / 0.94 / 0.96 | *peer* 52, *leader* 44 | *peer* 87, *memory* 6, computing 3; nodule 38 |
| | after | 43,639 | 0.47 / 3.1 / 21.4 / 75.4 | 1.6 / 1.8 / 1.8 | *peer* 63, *leader* 34 | *peer* 79, *memory* 18; pneumonia 33 |

| Machine | Loss | Cores: used / stolen / all | Of the used | Busiest loop: running / queued | Received MB/s: mean / peak / limit | Sent | Disk MB/s: written / read / limit | Disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator-0 | before | 1.4 / 0.2 / 4 | aggregator 0.8, other 0.6 | 13% / 6% | 104 / 383 / 569 | 90 / 372 / 992 | 96 / 45 / 5000 | 7% |
| aggregator-1 | before | 1.1 / 0.2 / 4 | aggregator 0.6, other 0.5 | 12% / 4% | 96 / 437 / 459 | 60 / 313 / 876 | 72 / 33 / 3803 | 5% |
| | after | 1.8 / 0.2 / 4 | aggregator 1.1, other 0.7 | 18% / 13% | 149 / 400 / 459 | 123 / 452 / 876 | 147 / 83 / 3803 | 10% |
| aggregator-2 | before | 1.2 / 0.2 / 4 | aggregator 0.7, other 0.5 | 15% / 4% | 87 / 303 / 620 | 52 / 301 / 1026 | 75 / 35 / 5781 | 6% |
| | after | 1.7 / 0.4 / 4 | aggregator 1.0, other 0.7 | 18% / 11% | 152 / 337 / 620 | 88 / 399 / 1026 | 131 / 59 / 5781 | 10% |
| aggregator-3 | before | 1.5 / 0.7 / 4 | aggregator 1.0, other 0.6 | 15% / 10% | 85 / 309 / 285 | 67 / 229 / 248 | 80 / 51 / 3049 | 9% |
| aggregator-4 | before | 1.5 / 0.2 / 4 | aggregator 1.0, other 0.6 | 22% / 10% | 85 / 292 / 454 | 66 / 249 / 955 | 80 / 56 / 3745 | 10% |
| | after | 2.1 / 0.3 / 4 | aggregator 1.4, other 0.7 | 24% / 23% | 126 / 366 / 454 | 101 / 409 / 955 | 115 / 71 / 3745 | 13% |
| aggregator-5 | before | 1.3 / 0.4 / 4 | aggregator 0.8, other 0.5 | 19% / 9% | 85 / 251 / 664 | 68 / 328 / 1084 | 74 / 40 / 6734 | 9% |
| | after | 1.9 / 0.2 / 4 | aggregator 1.2, other 0.7 | 21% / 16% | 141 / 409 / 664 | 116 / 405 / 1084 | 130 / 67 / 6734 | 11% |
| coordinator-0 | before | 0.8 / 0.1 / 2 | coordinator 0.4, etcd 0.1, other 0.3 | 40% / 8% | 4 / 75 / 522 | 5 / 74 / 699 | 2 / 0 / 4447 | 1% |
| coordinator-1 | before | 0.5 / 0.5 / 2 | coordinator 0.2, etcd 0.1, other 0.2 | 16% / 5% | 0 / 23 / 198 | 1 / 15 / 203 | 2 / 0 / 2937 | 4% |
| | after | 0.5 / 0.8 / 2 | coordinator 0.2, etcd 0.1, other 0.1 | 20% / 10% | 4 / 61 / 198 | 4 / 66 / 203 | 1 / 0 / 2937 | 7% |
| coordinator-2 | before | 0.3 / 0.0 / 2 | coordinator 0.1, etcd 0.1, other 0.1 | 11% / 1% | 0 / 15 / 531 | 0 / 15 / 625 | 2 / 0 / 4463 | 1% |
| | after | 0.7 / 0.4 / 2 | coordinator 0.4, etcd 0.1, other 0.2 | 42% / 11% | 1 / 12 / 531 | 2 / 12 / 625 | 1 / 0 / 4463 | 3% |

## What the fixes of log format 5 cost

`lomara bench ingest --box-count 256 --seconds 10` on 32 idle cores, with `e8f5b8d` and `e878d859` in turn, three times each. Medians and ranges:

| Update | Measure | `e8f5b8d` | `e878d859` |
| --- | --- | --- | --- |
| 0.05 MB | Updates a second | 2,455 (2,269-2,603) | 2,465 (2,340-2,494) |
| | Server CPU, s/GB | 29.1 (27.0-30.8) | 28.4 (28.0-29.8) |
| 20 MB | Updates a second | 110.7 (110.5-119.6) | 108.9 (108.4-111.6) |
| | Server CPU, s/GB | 2.39 (2.33-2.45) | 2.55 (2.47-2.56) |

Only the last row's ranges are apart, by 7% between the medians. No run isolates the cause.
