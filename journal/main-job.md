# The main job and its target

## Problem

Lomara exists to run many federated tasks at once on one fleet: lease, download, train, upload, acknowledge, aggregate, publish. The target is the consortium: 12,000 boxes, 14 tasks, updates of 2 to 200 MB, about 250 updates and 9 GB a second, with ten times the boxes and tasks as headroom. We needed one run that exercises all of it, and figures that cannot be improved by cheating on another.

## What is measured

Four figures, always from one run. Each alone has a trivial optimum:

| Figure | How to game it alone |
| --- | --- |
| `worst_share` | Lease tiny uplink slices, so that slots are always held and nothing finishes. |
| `worst_useful_share` (the headline) | The same, with slices just large enough to finish. |
| `updates_per_hour` | Give everything to the fastest boxes. An arithmetic mean would also favour 2 MB tasks, so it is geometric. |
| `slow_box_participation` | Lease only slow boxes. |

`updates_per_hour_bound` says how far there is to go: 52,276 for the consortium. It is a linear program over box classes, tasks and seven slice sizes, with tangents for the logarithm. It is computed from the history alone (the hazard is counted from `box_down` lines), so `lomara verify` reports it for a run from anywhere. It is a bound for boxes of median speed, not a proof: a scheduler that learns which boxes are fast could pass it.

## Recomputing every model

A dropped or doubled update must show in the tensors, and the uploads (20 TB in a full-size run) cannot be kept.

| Option | Outcome |
| --- | --- |
| Each shard keeps a running sum per round. | A box does not know which round its update enters. Rejected on paper. |
| Retrain each update from its seed in the checker. | Needs every base version, and doubles the training CPU. Rejected on paper. |
| Keep all pulled models until the shards' histories arrive. | About 8 GB at full size, and the driver must outlive the shards. Rejected on paper. |
| Padding derived from the lease ID, checked in full as each version appears; four random projections of the trained tensors, written to the history by the boxes and by the driver. | Chosen. `lomara verify` finishes the check from the merged history, on any machine. |

## Things that we got wrong first

- **Stopping the fleet at the end line.** Leases that were running then had no receipt, which charged the last window's useful share for work that would have finished. Boxes now finish their leases. That drain lasts up to 900 workload seconds.
- **Trusting the pending list.** With the planted bug "receipt before the second copy" and a wiped disk, the lost updates are still listed as pending, and their round never publishes. A check of the lists alone passes. The drain now cancels each task, which must publish whatever meets the minimum.
- **Converting `due_time` with one clock offset.** Cluster time loses a little in each failover. The driver takes the least offset of the 50 polls before the due time, so the converted time errs early, the safe direction for "acknowledged before due".
- **Planting "no epoch check" with one task.** The cut-off leader granted nothing: its boxes' updates could not get a second copy, so their leases stayed open. The test needs other tasks that wait for those slots.
- **Assuming that a large `--time-scale` is free.** See below.

## What the first runs found

| Run | Symptom | Cause |
| --- | --- | --- |
| 300 boxes, time scale 20 | 1,615 failed leases; merges timed out | A TLS transport stalled when reading was paused with bytes buffered. |
| Demo | Merged tasks got 0.23 of their share; publish lag 563 s | A merged job's first merge order had the ID of its compose order and waited for a 60 s timeout. |
| 12,000 boxes, time scale 2, machine load 85 | Online boxes fell to 0 for good | 24,000 first leases opened 24,000 TLS connections at once, at 8 ms of CPU each. Heartbeats timed out behind them and every retry added more. Handshakes are now queued on both sides. |
| The same, after that fix | Stable, but 30 s leases took 70 to 150 s | Starved of CPU; 43% of a worker's samples were in handshakes. Stopped at 416 s. |

The complete runs are in `baseline.md`.

## The demo

It must show 900 s, the drain and a verdict in 3 minutes, which needs a time scale of 10. A failover of 1.5 real seconds then costs 15 s of a 600 s window. All runs were on a shared machine at a load average of 29 to 96.

| Variant | Cores | Time scale | Real time | `worst_share` |
| --- | --- | --- | --- | --- |
| 300 boxes, the consortium's rounds (with the merge stall above) | 20 | 10 | 164 s | 0.234 |
| 300 boxes, rounds of 180 s at most, a partition added | 32 | 10 | 147 s | 0.919 |
| The same | 2 | 10 | 158 s | 0.730 |
| 240 boxes, longer small leases, a third of the polling | 2 | 10 | 167 s | 0.816 |
| The same, with 100 s of training in the family (chosen) | 30 | 10 | 139 s | 0.924 |
| The same | 2 | 5 | 279 s | 0.921 |

The CPU cost has no single owner: etcd, the workers and the boxes each take about a quarter. So the demo lowers its time scale on fewer than 4 cores, and overruns 3 minutes there. The margin is thin, and the merged family is always near the worst, because it starts with fewer slots than it is owed. With 45 s of training and 90 s rounds it gets 0.855 even in `lomara simulate`.
