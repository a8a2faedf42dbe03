# Device time that faults cost

## Problem

Without faults about 0.95 of a task's entitlement ends in a receipt, and the target through faults is 0.93, with a publish lag of at
most 15 s. The first full-size run had 0.34 and 34 s, the first power loss with gateways 0.57, and a partition without gateways
0.83 (`scale.md`, `credits.md`). We listed every lease of those histories that ended without a receipt, by outcome, task and time.

| Symptom | Cause | Change |
| --- | --- | --- |
| Full size: 10 to 49% of the uploads got no receipt. | Not the faults: the losses grow from 270 s on, with no step at any of the four. Sums waited until they were stale, which is also what "the leader excluded N updates" means. | `gateway-delivery.md` |
| Full size: two losses of the quorum without a fault, and the lease gap of 16 s. | One coordinator's machine had the first copy of the initial models, and gateways fetched only from holders. It sent 300 to 520 MB/s for three minutes, while most others sent nothing. | `gateway-delivery.md` |
| Full size: a 10 MB model took 33 s to store. | Spare copies. | Below |
| Full size: full disks. | A spool took its disk's free space plus its allocated slots as available, so it counted what uploads had yet to write twice. Its limit thus did not fall when the model cache grew. | It counts written bytes. |
| Full size: "lacks this subtotal", "blob is not stored". | All within 13 s of the leader's kill. A compaction and a repair named sums that had just been deleted, probably by the previous leader's compaction. No round was late. | None |
| Power loss: 71 long leases "uploaded" after the centre's outage. | Most likely not uploaded: the box counted the bytes of both attempts, and so reported a restarted upload that expired as complete. With that corrected, the same leases end as expired. | The count. The loss remains; see "Power loss". |
| A partition's cost without gateways. | Uploads started again from the first byte on another worker. | Below |

Correcting the count brought a fault of its own, in 9 of 1.5 million leases. If the first attempt was complete but got no reply, and the box
vanished during the second, it reported no upload although the first worker committed one. Any complete attempt now counts.

## Uploads on a worker without a leader

A worker that had heard no leader for 4 s aborted its uploads, so that boxes would move. That repeats half an upload on average, and
a slow box's 200 MB lease has a margin of 3%. In an outage of the whole centre there is nowhere better to go, and yet boxes resumed at
whichever of their two addresses came next. They also sent every held update again, which is up to 150 s of a site's traffic.

| Option | Outcome |
| --- | --- |
| The box waits for the worker that has its bytes | Not built. It loses the outage's length, which the same leases cannot spare. |
| Workers keep their boxes while a majority of the coordinators reports no leader | Not built. It does not help in a power loss or a partition. |
| The worker keeps receiving, and the leader's move is obeyed only if a restart fits the deadline | Kept. An upload that cannot restart loses nothing by staying. |
| Partial uploads survive a gateway's restart | Not built. It needs an fsynced offset for each upload. |

The box must then not give up a complete upload on a worker that is cut off, so it repeats its query until the deadline. A query succeeds only
on a worker that has a leader, and that ends a resend in progress. The resend waits for 3 s with a leader, in which the first query
usually succeeds after an outage. The cost is that an update which a killed node has lost is sent 3 s later, and that an agent of
release `d384105` no longer leaves a cut-off worker in the middle of an upload.

`consortium` for 1,200 s at 4 sites, `--fleet-scale 0.05 --size-scale 0.005 --time-scale 4`, three nodes and no gateways. These are
single runs on a busy machine. The worst task has about 60 leases in a window, so dropouts alone move its share by several
hundredths, and the count of lost leases is the better measure.

| Partition of one node | Leases lost on boxes that did not drop out during them, before | After | `worst_useful_share`, before | After |
| --- | --- | --- | --- | --- |
| 60 s | 17 | 8 | 0.900 | 0.939 |
| 300 s | 36 | 5 | 0.893 | 0.900 |

The 0.900 is a task that lost leases only to dropouts.

## Spare copies

A copy that is late starts a spare on another node, and did so again at every timeout. If the sender's own link is the slow part, each spare
slows the others. We stored one blob among 20 nodes in a network namespace whose loopback had a token bucket, three times each:

| Blob and link | Least possible, s | Unlimited spares, s | At most f spares, s |
| --- | --- | --- | --- |
| 200 MB, 400 Mbit/s | 4 | 4.8 to 5.7 | 5.1 to 5.3 |
| 200 MB, 200 Mbit/s | 8 | 36, and two failures after 25 | 11.6 to 20.4 |
| 10 MB, 16 Mbit/s | 5 | 27.7 to 33.3 | 8.2 to 9.3 |

The slow cases had a copy on all 19 other nodes. Doubling the timeout after each spare was not built: by calculation the last row would still take 22 s.

## Staggered submissions

With all four faults and gateways, two local runs had useful shares of 0.44 and 0.80, against 0.93 without faults. Most of the difference was
not the faults'. In those runs some tasks were submitted up to a second before the others and took every slot. Their leases were then suspended
until just before their deadlines, so about 100 of one task ended within a minute, and a gateway's kill in that minute took them all. In the
other run 165 expired with no fault. The simulator shows it without any fault: 0.89 to 0.90 if two tasks start 1 s early, and 0.925 with the
full-size run's submission times. See `scheduling-by-lag.md`.

## Power loss

1,200 boxes at 4 sites for 900 s in real time, with `--size-scale 0.02`, dropouts, TLS and a round trip of 30 ms to the centre. Three central
machines of 2 cores, four gateways and four machines of boxes. The leader was cut off from the other nodes and the gateways for 60 s at about 155 s. One central
machine lost power at 340 s, all gateways at 490 s and the whole centre at 705 s, each for 15 s. Each run was made once.

| | `4c305d9` | `939618c` |
| --- | --- | --- |
| Promises | **The share broke.** The others were kept. | All kept, over 22,589 leases |
| `worst_share` | 0.833 | 0.961 |
| `worst_useful_share` | 0.588 | 0.693 |
| Longest publish lag, which leaves out the outage of the centre; longest lease gap, s | 0.9; 24 | 0.6; 25 |
| Suspensions | 3,722 | 1,336 |

The first run's worst task was one that had been submitted early, whose suspended leases expired. A second task had 0.897: half of its
leases that lost an upload had been suspended, which voids their time. The scheduler changed between the runs, for staggered submissions and restarted uploads. Boxes now also
return to a gateway over the connection that found it. Before, they waited out their backoff and made a second handshake, and a third of the fleet was
offline in one sample after each outage. No change's own gain is known. The second run's drain was stopped about 290 s after the end, with 80 leases
running, which lowers its useful share.

Two losses remain in the second run, mostly of the 200 MB tasks:

- **106 leases expired after the centre's outage.** All were older than the gateways' outage. Their uploads had presumably started again on the cluster's
  nodes then, and had no time for a third attempt. Only partial uploads that survive a power loss would save them.
- **46 updates that reached a gateway in its last minute got no receipt.** Gateways do not fsync what they hold, and dropped 249 damaged updates. So boxes
  repeated most in time. An fsync was not tried: it would come before an update joins its round's last sum.

The link that a coordinator shares with models and sums is not protected. `lomara init --separate-coordinators` avoids it.

## Grants while publications lag

No rule slows grants by the publish lag, since one job's failing rounds must not stop the others. A box contributes once to each
version, so a late round stops its own task's grants after one lease for each box. That now has a test.
