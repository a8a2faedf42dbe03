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

## `national`

One machine carried 9,000 real boxes of this workload, and 300,000 mock ones ([national.md](national.md)). A lease costs the simulated fleet 5.3 ms and the workers 5.5 ms, so the
whole workload's 9,400 leases a second need over 100 cores.

**The question for separate machines:** do 300,000 real connections, with real sums and 200 tasks' publications, keep every promise through the reconnection, the kill and the cut-off? The
smallest cluster has three coordinators, a driver, 14 aggregators and 18 machines of boxes, each with 8 cores. That is about twice the measured need, for the tunnelled network and the reconnection.

## Power loss

Killed processes leave the page cache intact, so the campaigns on one machine cannot show a missing fsync. **The question for separate machines:** do the new write paths, which are cells' logs,
resumed and inline uploads, packed sums and patches, lose an acknowledged update when unsynced writes are dropped? Three small central machines, two of gateways, two of boxes and a driver suffice.
