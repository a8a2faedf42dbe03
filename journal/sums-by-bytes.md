# Handling gateways' sums by their bytes

## Problem

At full size with `quantized`, a sum spent 60% of its time at the centre waiting for a byte budget, and two survivors received 2.4 times the uploads ([the tables](where-the-time-goes.md)).
A mean sum is 2 MB, and a round of one task has about 1,500. Four rules dated from when every sum was dense.

| Rule | Effect | Now |
| --- | --- | --- |
| The centre reserved the dense size, of 200 MB a worker | One sum of a 200 MB model at a time, for its check and its copy | It reserves what it allocates, which follows from the received size and first bytes, so a gateway cannot understate it. The spool's slot is freed before the copy. Checks use two of the three compute threads. |
| A gateway reserved the dense size, of 600 MB | Three such sums at a time | The next power of two above the forwarded size. A sum that outgrows it while it waits reserves again. |
| A sum drew one of a worker for each 3 MB of its own size | All of a job's sums went to its top-ranked worker, and queued behind that budget. That is our reading of the 97% on one survivor; no run isolates it. | A packed sum draws from all workers of the job's first two nodes, or of its first node in a cluster of over three. |
| A round was compacted at 10 to 64 sums | 20 MB of packed sums could become a copy of 200 MB | See below. |

A job's 400 MB of admitted sums already counted real bytes. Its waits followed from the budget's, so it is unchanged.

## Compaction

A worker's packed sums are compacted at eight dense sizes, or 300 MB if that is more, and a round's at 512. Dense sums keep their counts.

A lost reducer's successor decodes all packed sums again, which matters only if it cannot finish by the due time. So their work may be 3 s, plus a third of the time until then.
We first estimated it at 100 MB/s. For a 200 MB model we then measured 26, 78 and 195 MB/s at 0.1, 0.25 and 1 bit, which is 20 to 32 ms an update at any rate, so the estimate counts updates.
The bound assumes that a job's new updates take at most two thirds of a core, which is about the consortium's largest. No run has lost a reducer that was at this bound.

After a node's loss, packed sums that lack over two dense sizes of copies are compacted, which is fewer bytes than their repair.

## Congestion (K19)

| Rule | Reason |
| --- | --- |
| While a site has a sum that is 10 s overdue, a job uses only the workers that have its leases | Each further worker sends its own sums. The leader measures from `ReserveMembers`, so gateways need no new message. |
| A full site withholds leases, unless no spool of it could hold the update | Uploads to the centre become dense sums. Such a refusal does not defer the job at other sites. |
| Above a mean standing queue of 10 s at the centre, `quantized` jobs get 10 s over the queue of their entitlement, and at least half | Their bytes at the centre follow their leases. Stopping all grants would idle the link one lease's duration later. It [now waits for a round](sum-bursts.md). |

Charging each gateway's lease to the centre's credits was not built: a `native` lease adds no bytes there, and the credits of idle workers vary threefold.
`_find_sum_worker` reads an index of each worker's leases, and no longer visits the site's boxes.

## Measurements

The machine was shared and overloaded, so trust the bytes more than the times. Old is `3d11bf60`, and new is that with only these changes. Each figure is one run.

**Bytes, on real processes.** `benchmarks/central_sums.py`: 600 boxes, five gateways, and models of 100, 50 and 10 MB. The sums of the drain count, and its uploads do not, so the least ratio is about 2.08.

| | Old | New, sums drawn from all nodes | New |
| --- | --- | --- | --- |
| Received by the centre, over the uploads | 2.76, 2.89 | 2.13, 2.11 | 2.08 |
| Compactions | 9, 10 | 0, 0 | 0 |
| Longest publish lag, real s | 5.6, 4.9 | 7.8, 9.5 | 3.5 |

Drawing from all nodes was a wrong guess. A sum on the third node was copied to the top-ranked one, which is not always the reducer, so rounds needed a reduction of dense subtotals.

**Waits, on narrow links.** `benchmarks/narrow_links.py` at 30 Mbit/s, with the loss of a node, five large tasks, and a twentieth of their sizes and of the memory budgets. Neither side had link priorities.

| | Old | New, sums drawn from all nodes | New |
| --- | --- | --- | --- |
| A sum at the centre: 50%, 90%, 99%, s | 0.91, 8.8, 27; 0.97, 10.4, 24 | 0.55, 2.1, 4.0 | 0.55, 2.4, 11.8 |
| Its time that waits for memory | 72%, 72% | Under 2% | Under 1% |
| Median publish lag, real s | 11, 11 | 13 | 14 |

Models dominate those links. Sums that no longer wait compete with them, so a publication needs its priority.

**Full size, simulated,** from 150 to 750 s, with each sum stored at its packed size. The simulator compacts at once on one worker, so it overstates the old rule: real machines had 51 to 60 MB/s.

| | Old | New |
| --- | --- | --- |
| Sums, and their copies, MB/s | 159, 176 | 159, 176 |
| Compactions, MB/s | 128 | 19 |
| Peak of the open rounds' sums | 5.1 GB in 460 blobs | 7.9 GB in 3,600 blobs |
| Sums that `AccumulateSums` lists, a second | 500 | 930 |

`lomara simulate consortium --encoding quantized --gateways` gave the same share of 0.972, useful share of 0.959 and 104,060 updates an hour before and after. Its spools and its centre have no limits.

## What remains above two copies

The simulated centre then receives 354 MB/s, which is 2.23 times the sums, or 2.15 times the 164 MB/s that the boxes upload.

| MB/s | Cause | Why it stays |
| --- | --- | --- |
| 19 | Compaction | Less needs more disk and repairs, and a successor that decodes on several cores. |
| 17 | Sums of over half the dense size are expanded | Packing them would give the single reducers a quarter more updates to decode. |

## A lead

Seed 17 of `PooledGatewayCluster` showed the members of a repeated sum on two gateways of one site, where each waits for the others until its deadline. Routing a box to the worker
whose `SumIncomplete` names it did not help, because the grant came before that report.
