# Compressed updates and cells on separate machines

[scale.md](scale.md) and [headroom.md](headroom.md) have the earlier runs, with `native` updates and one leader.

## `consortium` with `quantized`

On four shared cores, 480 boxes with their true sizes and two gateways kept every promise for 620 s, with a share of 0.964, a useful share of 0.931 and a publish lag
of at most 7.0 s. The centre took 6.6 MB/s and its workers 40 ms of CPU an update, fixed costs included. The shared disk stalled etcd, and cost three elections.

**The question for separate machines:** 25 times that is 165 MB/s and up to 15 cores, before copies. Can three machines with their own links and disks, 30 ms from
the sites, carry it, and can two after the loss of a zone? Loopback has no link to fill, and one machine cannot lose a third of its disks and network.
The smallest cluster has those three, a driver, and six machines for the 40 sites.

### The centre expanded what it received

The first attempt (`fe1563a8`) collapsed before its fault, and was stopped at 640 s.

| | |
| --- | --- |
| Sent by the gateways | About 100 MB/s |
| Received by the three machines together | 600 to 750 MB/s, which is their limit |
| Their workers' CPU | 4 to 5 of 24 cores |
| A sum's delivery, where it was logged as slow | Means of 11 to 87 s by task |
| Running leases | 24,000 at 380 s, and 4,200 at 520 s, when the gateways' disks were full |
| After the zone's loss | The two survivors had round trips of 60 to 170 ms, and lost their quorum six times in 65 s (K18) |

We had expected CPU to be the limit. But a worker decoded each forwarded group of updates into a dense sum, and copied that to another node. A median site has
about 40 updates of 1.5 MB for a model of 200 MB. Slow receipts then made late updates leave in ever smaller sums, each again of the dense size. The local run had
hidden this, because loopback carries gigabytes a second and the report counts only the traffic between the centre and the sites.

| Option | Verdict |
| --- | --- |
| A longer `hold_seconds` | Fewer sums, but later receipts, and no default would suit every site. |
| Add several gateways' sums before storing one | Each sum's receipt would wait for other sites, and the leader would have to decide them together. |
| Store the checked updates with their factors, and let the reducer decode them | **Chosen.** The leader and the log do not change, since a blob is opaque to them. Each update is decoded twice at the centre. |

A sum is packed only up to half of the dense size, so that a busy job's decoding stays on all workers instead of its one reducer. Compaction still counts sums, not bytes,
which bounds the decoding that a lost reducer's successor repeats. Workers that serve boxes directly still store dense sums: there a fast store would keep the batches small, and
nothing would bound the reducer's load.

### Reservations filled the spools

The second attempt (`ccd2e51d`) carried the load on three machines, with 350 updates a second. After the zone's loss at 590 s, receipts were slower, and each
held update still reserved its cap, which is 7 times its mean size. One gateway held 0.8 GB and had all of its 5.2 GB reserved; up to five gateways shared a disk of 24 GB.
Leases then went to the centre, whose links and disks filled. The run had a share of 0.51, 64,688 updates an hour and a lag of up to 188 s. It lost and doubled
none of 372,000 acknowledged updates, through full disks and 21 losses of the quorum.

An uploaded update now reserves its reported size. The third attempt also had at most three gateways on a disk, so that change's own gain is not known.

### A short outage closed every connection

The third attempt (`ddcbe3c9`) was healthy until the zone's loss. The survivors' links were then saturated by repairs and the due rounds, and their machines lost a quarter of their CPU time to other
tenants. They lost the quorum for 5 to 7 s at a time (K18). After 4 s without a leader each gateway closed its boxes' connections, and 83% of the boxes went to the centre, whose disks were full
within 120 s. We stopped it. The first `national` attempt failed by the same rule, and [its section](#national) has the change.

**The next question:** do three machines suffice with that change, and if not, does a centre with separate coordinators and six aggregators? Both run at the same time.

### Three machines and nine

Both ran `c43f6331`, with `spool_budget_mb = 19000` on the gateways.

| | Three machines of 8 cores | Three coordinators of 2, and six aggregators of 4 |
| --- | --- | --- |
| Before the zone's loss | 209,000 updates in 579 s; lag up to 16 s in the first 345 s | The same rate; lag up to 22 s |
| After it | The quorum was lost about every 10 s, the boxes left their gateways within 130 s, and we stopped it | One election, and every promise kept |
| A survivor's link, MB/s received | 50 to 235 | 135 on average, and up to 278 |

**The target of three machines was missed.** The least that two survivors must receive is the updates and one copy, 360 MB/s together, before compaction, repairs and models. That is 70% of
what these machines can take, on the links that also carry etcd's heartbeats. One survivor also reported 80% to 90% CPU while its processes used a third of that, so the
run does not separate the link from a contended host. With 10 Gbit/s links the traffic would be 15%, but no run shows that three machines then suffice.

The lag of over 10 s is always that of the six tasks of 100 to 200 MB, which are due together. In the logged cases, adding took 7 to 15 s and storing the model and its residual 4 to 11 s, on links that also carried sums.

| Not built | Expected gain |
| --- | --- |
| Store a version as its patch, and let each holder apply it | Half of a publication's bytes |
| Compact by bytes instead of by sums | About 10% of the centre's traffic, and a longer repetition after a reducer's loss |
| Reserve a running lease's expected size instead of its cap | A gateway's spool could be a quarter as large, but could overflow |

## `national`

One machine carried 9,000 real boxes of this workload, and 300,000 mock ones ([national.md](national.md)). A lease costs the simulated fleet 5.3 ms and the workers 5.5 ms, so the
whole workload's 9,400 leases a second need over 100 cores.

**The question for separate machines:** do 300,000 real connections, with real sums and 200 tasks' publications, keep every promise through the reconnection, the kill and the cut-off? The
smallest cluster has three coordinators, a driver, 14 aggregators and 18 machines of boxes, each with 8 cores. That is about twice the measured need, for the tunnelled network and the reconnection.

### The first attempt

It ran `a151e90c` at time scale 1, with 12 aggregators and 22 machines of boxes. All 300,000 boxes connected within 40 s, and the cells acknowledged 9,500 updates a second.

| | |
| --- | --- |
| Coordinators' machines, before any fault | 80% to 97% of their cores: a leader 0.65 to 0.8, a follower 0.33, and etcd 0.8 |
| Publish lag | Up to 26 s. A saturated cell let the root's frames queue ([national.md](national.md)) |
| The reconnection | 35 s after it began, etcd lost its quorum for 7 s. Every worker then closed all of its boxes, and the cluster had not recovered 120 s later |

We had sized the aggregators and the fleet, which stayed near half of their cores, and not the followers. Every coordinator replays every cell's log, so more coordinators would not help.

| Change | Reason | Its own gain |
| --- | --- | --- |
| A worker keeps its boxes for up to 24 s while a majority of the coordinators knows no leader | Closing them helps only if another worker has a leader. A majority meets every quorum, so none has. | In the second attempt's drain the quorum was lost for 8 s, and the 283,353 boxes stayed online. Three central machines still failed with it. |
| etcd runs at niceness -10, where that is permitted | Its heartbeats competed with twelve busy coordinators. Lowering the other servers instead would put them behind every other program of a shared machine. | Not isolated |
| The cells' snapshots are staggered and rarer | All twelve were encoded on one machine in the same second. | Not isolated |

### The second attempt

It ran `635c5e4f` at time scale 0.72, which is the target's rate, with 18 machines of boxes. The coordinators were the fastest three of 16 machines, whose times for one loop differed by up to 1.8 times.
So the changes and the lower rate are not separated. [The later runs](full-size-after.md#before-and-after) list its result.

- The coordinators used 3.9 to 4.5 cores on average, and up to 7.6. Aggregators and the fleet used about 3 of 8.
- 30 workload seconds after the reconnection, the boxes and their leases were all back.
- The root had returned to the restarted machine by itself, so the cut-off machine led four other cells.
- **The quorum was lost twice without a fault:** for about 10 s while the boxes first connected, before the run's start, and for 8 s in the drain. We did not find the causes.
- **Pausing all 200 tasks at the end delayed the 127 versions that were then due by up to 34 workload seconds.** The root resigned meanwhile, because it heard no aggregator, so it was probably saturated. It was not profiled.
- The first tasks took the fleet during the submissions, so about 430,000 leases were suspended at 44 s.

## Power loss

Killed processes leave the page cache intact, so the campaigns on one machine cannot show a missing fsync. **The question for separate machines:** do the new write paths, which are cells' logs,
resumed and inline uploads, packed sums and patches, lose an acknowledged update when unsynced writes are dropped? Three small central machines, two of gateways, two of boxes and a driver suffice.

Both runs were of `aa31ccae`, and [lost nothing](../docs/performance.md#power-loss). In the first, the gateways did not return: our script had not synced their policy files, which the power loss emptied. Their error
named the missing identity and `state_directory`, and their boxes went to the centre. The second run repeated that fault, and their boxes returned to the gateways.
