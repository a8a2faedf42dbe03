# A worker's CPU time for each update

## Problem

A worker needed 4.2 to 5.5 ms for a lease of `national`, against 1.6 ms for all servers in `bench ingest`. An update of the 79 kB workload cost the servers 4.1 ms, and the target is 2.

All figures are from 4 cores of a virtual machine with a load average of 30 to 100 and up to 25% of stolen time. Everything costs about twice what it does on an idle one, so only figures
of one table compare. The simulated fleet does the same work in every variant, so its CPU time shows the machine's drift.

## Where the time went

Workers' ms for each update in the steady state, sampled on `SIGPROF` with each thread's own clock, in one run each. `national` had `--fleet-scale 0.01 --size-scale 0.001 --time-scale 1.5 --workers 1`,
and `consortium` had `--fleet-scale 0.25 --size-scale 0.002 --time-scale 4 --workers 1`.

| | `national` before | After the first four changes | `consortium` before |
| --- | --- | --- | --- |
| Sums for each update | 0.40 | 0.245 | 0.075 |
| Disk threads: blobs' files, fsyncs, deletions and the scrub | 1.98 | 1.16 | 0.57 |
| Both ends of the copies, and their plan | 1.68 | 0.68 | 0.36 |
| Adding | 0.29 | 0.23 | 0.03 |
| Control messages: heartbeats, inline uploads and pieces of channels | 0.81 | 0.66 | 1.36 |
| Requests on channels; checkpoints | 0.14; 0 | 0.09; 0 | 0.61; 0.21 |
| Grants with their downloads; validation | 0.40; 0.17 | 0.38; 0.17 | 0.33; 0.30 |
| Handshakes of returning boxes | 0.25 | 0.20 | 0.33 |
| The event loop itself, and frames to the leader | 0.73 | 0.51 | 0.28 |
| All | 7.75 | 4.95 | 4.99 |
| The fleet | 6.35 | 5.48 | 4.21 |

Against the fleet, `national` fell by 26%. A later pair with all changes and no sampler gave 5.93 and 3.13 ms, beside fleets of 6.56 and 4.48: 23%.
**The difference from `bench ingest` is the sums:** one costs about 10 ms whatever its size, and 200 tasks leave 2.5 updates for each. The rest is a cold CPU cache.
A heartbeat takes 36 µs in a loop, and about 110 µs in a worker.

## Changes

| Change | Its own gain | Its price |
| --- | --- | --- |
| An update of up to 1 MB waits for as long as its lease took, up to 60 s, within the round of its grant | Sums for each update: 0.40 to 0.24 in `national`, and 0.071 to 0.046 in `consortium` | Below |
| Holds end at multiples of 0.5 s, and a small file takes fewer calls | Not measured alone. With the hold, 5.34 ms in `national`, while the fleet took 7.06 | |
| A copy of up to 256 KiB follows its request at once, and needs no reservation | With the row above, 4.2 to 2.8 ms of the event loops for each sum | None: 0.5.0 sends `continue`, which the sender skips |
| Buffers of up to 16 KiB come from the heap, and a costly full collection is rarer | Not measured alone; they were 2% each | Cycles stay longer in a large process |
| Control messages wait up to 2% of the shortest lease, or 0.2 s, instead of 0.05 s | Three workers of one run, with 0.04, 0.1 and 0.2 s: 3.77, 3.43 and 3.18 ms of the event loop | A slot is idle for 1% of the shortest lease at most, on average |

- **The longer hold** raises the receipt's p99 from 16 to 48 workload seconds, and its median from 6 to 8. More updates are repeated after a worker's crash, and more boxes query their worker after a reconnection.
  Neither was measured. A hold takes at most two thirds of the time until the deadline, [leaves 30 s for a repetition](bugs/bug-16.52-hold-leaves-no-time-to-repeat.md), and a drain ends it.
- **An update of an earlier round keeps the short hold,** because it keeps its box from the next version. Such updates make most of the remaining sums.
- **The hold first followed `train_seconds`.** A task that overstates it would have waited a minute for each receipt, so the worker now measures the lease.
- **A first test of longer batches showed almost nothing,** with 0.037, 0.05 and 0.125 s. Transfers on sockets have their own batches, since the interval limits their rate.
- **Not built: a log of small blobs.** It would remove most of the disk threads' time, but processes share the blob directory, and 0.5.0 must read it. A quarter of that time is this machine's
  ext4 without a journal, which scans the recently deleted inodes at each creation.

## The 79 kB workload

Whole runs of `consortium` with the options above, cut to 400 s and with `--drain-seconds 40`, alternating. "Before" is the same commit without these changes. Each kept every promise that it evaluated, which excludes the share.
One pair of runs of `tests/grouping/families.toml` had a `worst_share` of 0.945 before and 0.944 after. Its 80 boxes test the hold, and not the batches.

| | Before | After |
| --- | --- | --- |
| `cpu_ms_per_update` | 8.35, 8.26, 8.25 | 8.22, 7.39, 7.93 |
| Workers' CPU-s with their start, in the last two runs | 120.5, 120.4 | 106.9, 113.6 |
| The coordinators'; etcd's | 68, 67; 37, 36 | 66, 70; 39, 40 |
| The fleet's | 125, 126 | 124, 127 |

The drain lasts longer and acknowledges 5% more updates from as many leases, which flatters the first row. The workers gained 8%. **The target was missed.** The coordinators and etcd are 46% of the
cost before these changes, so half of it leaves the workers almost nothing, and no function of theirs has over 6%.

## 200 MB from 8 boxes

Nothing changed. A worker's samples are 26% libcrypto, 18% the copies and clearing inside OpenSSL and `MemoryBIO`, 22% TCP, and 8% digests and arithmetic. Page faults do not show: the cleared pages are TCP's.

A round of 8 updates makes 4 sums, so TLS moves the model 28 times: 8 downloads, 8 uploads, and both ends of 4 sums, of the version's copy and of the third node's fetch. It fsyncs 10 files.

| The limit, CPU-s for each GB of updates | OpenSSL 3.0 | 3.6 |
| --- | --- | --- |
| 3.5 passes, each at the best cost of a Python server alone: 0.89 and 0.63 | 3.1 | 2.2 |
| Digests and norms, 1.6 additions at 0.11, and 1.25 direct writes at 0.11 | 0.4 | 0.4 |
| In all | 3.5 | 2.6 |

So 4.4 is 1.25 times the limit of the default install. 2.8 needs [another cipher implementation](bulk-transport.md#the-cipher-not-the-copies), and 2.0 also fewer sums. A pinned OpenSSL or records of
our own would take TLS out of the host's updates and policy, and were not built. The 7% at 20 MB from 256 boxes is below this machine's noise, and was not measured again.

## 2 MB from 8 boxes on 4 cores

Nothing changed. One traced round of 96 ms:

| Step | ms | It waits for |
| --- | --- | --- |
| Grants, until the first download starts | 2 | |
| Downloads and uploads, on two workers and two processes of boxes | 50 | CPU time for TLS at both ends |
| The last sum, its report and the order | 12 | The leader's turn on a core |
| Adding and the optimizer | 4 | |
| The version's copy, and both fsyncs | 13 | The copy for 7, and then the disk |
| The commit and the plan | 15 | The leader and etcd |

In another trace the reducer alone used 44 ms of CPU time in a round of 87, the other worker 37, and the boxes 48. Twice Flower's rate needs a round of half this length, in which four cores could do little more
than those transfers. No timer lies on the path.

## On an idle machine

`e8f5b8d` and `ca525e00` ran in turn, three times each, on 32 cores that ran nothing else. [Performance](../docs/performance.md#server-cost) has the figures.

- **The gain on `consortium` did not show:** 4.21 against 4.22 ms an update. `ca525e00` also has log format 5's other costs, and each of its runs took 21 s longer, for a cause that we did not trace. Its idle servers count in that figure.
- The medians of the ingest's CPU are 1% to 10% higher. All ranges overlap, and no run isolates a cause.
- The receipts' 99% rose from 15.6 to 42 workload seconds. The longer hold stays for its gain on `national`.
