# Copies across zones

## Problem

Copies went to f+1 nodes by rendezvous hashing. With six nodes in three zones, 3 of the 15 pairs are in one zone, and 76 of 383 blobs
were on such a pair. After the loss of a zone's disks, 5 of 14 tasks never published again, with 161 acknowledged updates.

## Result

`benchmarks/zone_loss.py` runs `consortium` on real processes with 120 boxes, sizes scaled by 0.002, 15 times faster, on 3 busy cores. At
1,000 s it kills the two nodes of the leader's zone for good and deletes their disks. "Before" is `--unlabelled`, which places copies as before.

| Run | Blobs in one zone | Earlier receipts in no version | Tasks that published again | Promises |
| --- | --- | --- | --- | --- |
| Before | 60 of 252 | 22 of 2,177 | 12 of 14 | Exactly once and share broken |
| Before | 63 of 251 | 51 of 2,179 | 9 of 14 | The same |
| Before | 61 of 266 | 39 of 2,192 | 9 of 14 | The same |
| After | 0 of 256 | 0 of 2,180 | 14 of 14 | Kept |
| After | 0 of 259 | 0 of 2,147 | 14 of 14 | Kept |
| After, with two gateways | 0 of 262 | 0 of 2,194 | 14 of 14 | Kept |

No run had a partition, so the promise on a minority was not evaluated.

## Decisions

The alternatives were rejected by reasoning, and not built.

- **Zones are a table of `cluster.toml`, not a key of each node.** A node exits when its entry changes, so labelling a running
  cluster would have restarted every node. The leader copies the table from etcd into the replicated state, as it does `copy_count`.
- **Only the leader decides that a zone is down.** If a worker's failed connections excused a zone, a worker that is cut off would give
  receipts on one zone. So a store retries until that zone's sessions end. That takes 5 s, and delays only a cluster that has one zone left.
  The leader's 1.5 s of silence would be quicker, but a busy worker is silent for that long.
- **A node's own answer that it cannot write does excuse it.** Otherwise one full disk would stop a cluster whose second zone has one node.
- **A spare copy starts only where it would count.** A spare in the sender's own zone is usually the fastest, and would win whenever
  the link between zones is busy. The cost: a zone's only node is not overtaken if the blob needs that zone.
- **The commit does not check zones.** A zone can return between a store and its commit. A refusal would repeat the store, for a
  state that a receipt just before the return also leaves. Repair spreads both.
- **Repair prefers the count to the spread.** If the other zone's nodes are busy or have failed the copy, a blob under f+1 gets its copy
  in the same zone first.
- **Surplus copies stay,** as they do after a node's return. Deleting them would add a way to lose the last copy, and sums and most models are
  deleted within rounds.
- **`init` spreads the coordinators.** People list hosts zone by zone, so the first three would put a majority into one zone.

## Mistakes

- A restore first gave each blob to the emptiest nodes. That also changed the placement without zones, which a test of a stored backup
  found. It now rotates over the nodes as before, ordered so that neighbours are in different zones.
- The deterministic tests replace the node list with a stub, which lacked the zones, so all of them failed.
