# Group commit, routing and the cost of the update path

## Problem

Raw replication fsyncs every update twice, sends it to another node, and reads it again to merge it.
Aggregation is a sum, so a worker can add k updates first and store only the result.

All figures are from `lomara bench ingest` with three nodes of two workers, every published model
checked, on an otherwise idle 32-core AMD EPYC virtual machine; medians of three runs unless noted.
Runs are short: at 200 MB, and over slow connections, they cover one to four versions.

## Each change's gain

Updates per second (range) without TLS, with servers and boxes on 12 cores, run alternately:

| | 2 MB x 32 | 20 MB x 32 | 200 MB x 8 |
| --- | --- | --- | --- |
| Baseline: raw replication (`c324546`) | 126 (122-129) | 22.6 (18.4-27.9) | 2.0 (1.5-2.1) |
| Group commit alone (the same commit) | 290 (216-308) | 59.9 (55.7-60.4) | 2.0 (1.8-2.4) |
| Routing and transport alone (`e226258`, raw) | 196 (128-205) | 37.3 (25.2-39.8) | 3.8 (2.8-4.3) |
| Both (`e226258`) | 382 (349-391) | 89.4 (88.0-103.9) | 6.3 (4.4-6.5) |
| Both, with TLS (OpenSSL 3.0) | 189 (155-202) | 43.5 (43.2-49.5) | 2.4 (2.3-2.7) |

Group commit is the default. It was expected to cost latency and memory, and in this closed loop it
saves both, because the disk is no longer a queue. At 20 MB x 32 (`e226258`), against raw
replication: ack p99 0.24 s against 0.66 s, peak RSS 2.5 GB against 3.6 GB, and 2.0 CPU-s/GB against
4.4. Over 2,000 slow connections an update waits for others: ack p50 is 0.7 s. Group commit alone
gained nothing at 200 MB x 8, where one worker received all eight and spooled half of them to files.

The later steps were separated only in single runs on an overloaded machine:

| Step | Before | After |
| --- | --- | --- |
| Route by outstanding traffic instead of a 10 s average (20 x 32) | 21.5/s | 47.8/s |
| Merge on the job's top-ranked worker, where the second copies arrive (200 x 8) | 2.11 CPU-s/GB | 1.89 |
| Count a fast lease as 0.1 s instead of 0.5 s, which spreads a round wider (2 x 32) | 137/s | 217/s |
| The same with 0.04 s: not kept | 217/s | 205/s |
| Runs of 4 leases per worker instead of 8 (200 x 8) | 2.3/s | 4.2/s |
| Runs of 2: not kept | 4.2/s | 3.6/s |

The averaged load was the wrong signal: it served a whole round from one worker, then moved the next
round to a cold one. Spreading costs durable bytes: 0.44 of the acknowledged bytes at 20 x 32, against
0.15 on one worker. That trade applies only to small bursts of fast boxes.

## When a batch is flushed

At once, unless another update of the same base version is predicted to arrive within the wait: 0.4 s
plus 1 s per 20 MB, at most 4 s, and never close to the lease's deadline. Predictions use each
upload's measured rate, and count a download whose lease hardly trains. With a minimum of 0.05 s, 140
small tasks made sums of three. With a maximum of 2 s, 200 MB x 64 made sums of six, and a durable
ratio of 0.41.

## Against legacy Flower

`benchmarks/peers/compare.py --cores 0-11 --seconds 5`, both without TLS, at `2ff655c`:

| MB x boxes | Lomara, updates/s | Flower | Ratio |
| --- | --- | --- | --- |
| 2 x 32 | 496 (485-533) | 177 (156-192) | 2.8 |
| 20 x 32 | 110 (109-111) | 15.4 (14.4-16.4) | 7.2 |
| 200 x 8 | 6.6 (6.5-6.9) | 1.4 (1.2-1.4) | 4.7 |

## CPU per GB

At `2ff655c`, on all 32 cores, with conda-forge's Python and OpenSSL 3.5 or later. The targets are 1.6 without TLS and 2.5 with it.

| Load | Plain | TLS | Plain: updates/s | Durable ratio | Spool ratio | Ack p99, s | Lag max, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 MB x 256 | 1.47 (1.41-1.50) | 3.46 (3.31-3.50) | 215 | 0.06 | 0.03 | 0.9 | 0.05 |
| 200 MB x 64 | 1.90 (1.87-2.06) | 3.50 (3.46-3.80) | 13.3 | 0.23 | 0.62 | 2.3 | 0.25 |
| 4 MB x 2,000 at 9.6 Mbps | 2.33 (2.26-2.46) | 4.85 (4.47-5.09) | 253 | 0.03 | 0.34 | 0.9 | 0.02 |

One of the six meets its target. On a second, busy machine of the same type, single runs of 20 MB x 256
cost 0.94 and 1.11 plain, and 2.33 to 2.49 with TLS; the cause of the difference is unknown. With
OpenSSL 3.0, 20 MB x 256 cost 3.63 (3.52-3.92) on the first machine and 3.00 on the second. So small
a gain from the newer library on the first is suspect: that run did not record the version in use.

## More boxes, memory and faults

At `21be43a`, after routing was changed to spread at 100 MB/s a worker instead of 400; without TLS.

| Load | Cores | Updates/s | Peak RSS, MB | Ack p99, s | Lag max, s |
| --- | --- | --- | --- | --- | --- |
| 2 MB x 32 | 12 | 470 (470-475) | 1,348 | 0.04 | 0.02 |
| 2 MB x 256, `--memory-mb 300` | 12 | 1,078 (1,067-1,100) | 1,861 | 0.19 | 0.02 |
| 2 MB x 2,560, `--memory-mb 300` | 12 | 1,031 (832-1,036) | 2,811 | 0.89 | 0.02 |
| 20 MB x 256 | 12 | 205 (199-213) | 6,978 | 0.95 | 0.04 |
| 200 MB x 24 | 12 | 12.1 (11.2-12.4) | 9,301 | 0.90 | 0.25 |
| 200 MB x 24, `--kill leader` | 32 | 8.7 (7.3-8.8) | 9,093 | 1.19 | 0.26, 0.70, 1.46 |
| 200 MB x 24, `--kill aggregator` | 32 | 8.9 (8.8-11.2) | 9,290 | 1.24 | 0.28, 0.30, 1.21 |

The six workers' budgets in the second and third rows total 1,800 MB, beside about 1,300 MB that the
processes take at the lightest load. The budget covers tensor buffers, not connections.

The lag is in cluster time, which omits the election. A kill comes at a fixed time and takes the node
with the most reserved spool, so it is not aimed at a merge in progress.

## What separates this from the roofline

CPU-s/GB at 20 MB x 256 on the second machine, against a roofline of 0.68 and 1.42:

| Part | Plain | TLS | Remark |
| --- | --- | --- | --- |
| Event loops, system time | 0.50 | 0.66 | Sending copies from private memory; on loopback it also runs the receiver's TCP |
| Event loops, user time | 0.14 | 0.94 | One Python call for each 16 KiB record, and two copies through `MemoryBIO` |
| Validation, sums and disk | 0.23 | 0.41 | Two passes over memory |
| etcd and coordinators | 0.24 | 0.40 | A nearly constant 0.7 core, so it weighs more at low throughput |

A spooled byte adds about 0.8: a write, two mappings and a second digest. Over slow connections the
constant part is 0.5 to 0.8, and each lease's handshake, messages and wake-ups are spread over only 4 MB.
Not tried: `sendfile` for plain downloads, kernel TLS (absent from this kernel), and accumulating each
update while validation has it in the cache.

## The second pass

The sections above describe `9ae4dd6`. Run alternately with it on an idle machine with OpenSSL 3.6.5,
CPU-s/GB at `f7568f2`, medians of three (the ranges do not overlap):

| Load | Plain, before | After | TLS, before | After |
| --- | --- | --- | --- | --- |
| 20 MB x 256 | 1.47 | 1.17 | 3.35 | 2.37 |
| 200 MB x 64 | 1.95 | 1.58 | 3.84 | 2.72 |
| 4 MB x 2,000 at 9.6 Mbps | 2.38 | 1.67 | 4.99 | 3.38 |

The "unknown" difference between the two machines was probably the processor. Both call themselves "AMD
EPYC", but the idle ones were Zen 3 and the shared one is Zen 5, on which the roofline was measured.
AES-GCM costs about 0.7 per GB down and up on the first, and 0.25 on the second.

### Each change in turn

4 MB x 400 at 38.4 Mbps with TLS, one version a run. Four clusters ran at once on 8 cores each of a Zen 3
machine, so the figures are high and noisy: only the first two steps are outside the noise.

| Commit | Change | CPU-s/GB, three runs | Step in the median |
| --- | --- | --- | --- |
| `d03ed95` | Before | 5.52, 5.56, 5.85 | |
| `efe87a3` | Shared TLS buffers, sending from the callback | 4.80, 4.84, 4.91 | -0.72 |
| `5f923d9` | Reports without an effect share an append | 4.36, 4.50, 4.59 | -0.34 |
| `895e4c8` | A low-water mark of 1 MiB | 4.20, 4.59, 4.68 | +0.09 |
| `d2b51cd` | Validation on arrival, sums on the loop | 4.06, 4.61, 4.67 | +0.02 |
| `5a5aeee` | Fewer follower reads | 3.87, 4.33, 4.71 | -0.28 |
| `c53b39a` | Larger spool writes (this load spools nothing) | 4.23, 4.71; 3.03 with no other cluster | |

This does not separate the later steps. Their evidence is from single profiled runs: the time of the workers'
threads at 20 MB x 256 without TLS fell from 0.54 to 0.05 with `d2b51cd` while their loops' rose from 0.91 to
1.03, and at 200 MB x 64 it fell from 0.37 to 0.23 with `c53b39a`.

### What the profiles showed

- **The GIL, not the arithmetic.** Futex waits and wake-ups were 10% of a worker. A compute thread took
  the GIL after every 1 MiB call, from a loop that releases it for every TLS record. See
  [the kernels](aggregation-kernels.md#on-the-event-loop).
- **An append costs the cluster about 12 ms of CPU, and a follower's read 7.** An idle cluster spent 0.4
  core in etcd and 0.1 in coordinators. Now reports that yield no order wait for the heartbeat. A follower
  that sees progress polls after 0.2 s, and wakes exactly at its takeover deadline to make up for it.
- **Equal turns keep sums large.** With reads of 1.25 MiB, an upload to memory moved five times as much in
  a loop iteration as one to a file. They no longer finished together, and the durable ratio of 200 MB x 64
  rose to 0.39. A yield after each full read, and file chunks of 4 MiB, restored 0.23. The chunks add 1.2 to
  1.7 GB of RSS over 2,000 connections, within the budget.

### Tried and not kept

Single runs on a busy machine.

| Option | Result |
| --- | --- |
| `sendfile` from a temporary file per version, without TLS | The workers' system time was 0.69 against 0.74 to 0.87. It would serve only `--insecure`, and needs a copy of each model outside the memory budget. |
| `GOMAXPROCS=1` for etcd | 0.08 core less. Left out, because a large request could then delay Raft's heartbeats. |
| `GOGC=400`, a backend batch of 1 s, a Raft heartbeat of 80 ms | No gain above the noise. |
| Sending 1 MiB per wake-up over slow connections | No gain. |
| Blocks of 256 KiB on the event loop | No gain. |

Not tried: AES-128, which Python 3.11 cannot select for TLS 1.3; session resumption, whose tickets are valid
on one worker only; and routing a box to its previous worker, which would help only a fleet with one task.

### What still separates this from the roofline

CPU-s/GB on Zen 3, from single profiled runs shortly before the last two changes:

| Part | 20 MB x 256, TLS | 4 MB x 2,000, TLS | 4 MB x 2,000, plain |
| --- | --- | --- | --- |
| Kernel: TCP, the spool, wake-ups | 0.6 | 0.7 | 0.7 |
| AES-GCM | 0.7 | 0.7 | |
| The rest of OpenSSL, mostly handshakes over slow connections | 0.2 | 0.3 | |
| Copies and allocation in libc, around `MemoryBIO` | 0.4 | 0.5 | |
| Python and uvloop | 0.3 | 0.8 | 0.5 |
| Digest, norm and sum | 0.2 | 0.3 | 0.3 |
| etcd and coordinators | 0.3 | 0.5 | 0.5 |

Over slow connections, 2.5 with TLS needs a record layer without Python and its copies: kernel TLS or a
compiled transport.

## The third pass

On idle Zen 3 machines with OpenSSL 3.6.5; medians (ranges) of three runs. One commit's cost differed by
10% between machines and hours, so only figures that ran alternately compare. CPU-s/GB:

| Load | Plain, `8d62c57` | `ae7c909` | TLS, `8d62c57` | `ae7c909` |
| --- | --- | --- | --- | --- |
| 20 MB x 256 | 1.29 (1.25-1.32) | 1.30 (1.28-1.31) | 2.41 (2.26-2.66) | 2.39 (2.28-2.75) |
| 200 MB x 64 | 1.91 (1.62-1.98) | 1.79 (1.70-1.89) | 2.96 (2.82-3.31) | 3.07 (2.75-3.14) |
| 4 MB x 2,000 at 9.6 Mbps | 1.75 (1.64-2.03) | 1.57 (1.49-1.60) | 3.58 (3.52-3.94) | 3.60 (3.45-3.97) |

Only the plain cost over slow connections moved by more than this series' noise. The steps, each in its own series:

| Change | Load, with TLS | Before | After |
| --- | --- | --- | --- |
| Small uploads stay in memory (`838fd01`), with [an explicit chain](bulk-transport.md#on-zen-3) | 4 MB x 2,000 | 3.64 (3.47-3.73) | 3.23 (3.22-3.32) |
| Larger turns between nodes (`ae7c909`), with glibc settings that were later dropped | 200 MB x 64 | 2.95 (2.80-2.99) | 2.73 (2.67-2.78) |
| The same, updates a second | | 7.5 (7.1-7.7) | 9.1 (8.9-9.2) |
| `8d3361c` and `ae7c909`, four runs | 4 MB x 2,000 | 3.41 (3.30-3.63) | 3.38 (3.15-3.57) |

- **A write buffer held the whole upload.** Past the spool's memory, a 4 MB update got a 4 MiB buffer and was
  written to a file all the same. The spool ratio fell from 0.33 to 0.04 at the same peak RSS.
- **The third node started late.** Its fetch of a new model was one of 13 equal streams on the holder, so it
  ended with the downloads, 1.6 s into a round of 6 s.
- **Durable bytes at 200 MB x 64** are 14 blobs for 64 updates, or 0.219, when each of six workers makes one sum
  a round. The excess came from the first round: uploads to new files ended over 4 s after those in memory, and
  five workers made two sums. A longer wait for all would raise the latency of steady traffic, so it is 7 s only
  when it takes in every upload in progress (`a2a3863`). On the busy machine, two runs before gave 0.253 and 0.258,
  and one after 0.225. Idle machines give 0.225 to 0.230 either way. Less needs fewer workers for the job.

### Measured and not kept

| Option | Result |
| --- | --- |
| Follower reads from the local etcd member, confirmed by a quorum only without progress | 0.02 of an idle cluster's 0.33 core, in clusters that ran side by side. Too little for a weaker read. |
| etcd with a Raft heartbeat of 80 ms, a backend batch of 1 s and `GOMAXPROCS=1` | 0.31 to 0.23 over slow connections. Most of it is `GOMAXPROCS`, which risks heartbeats in a large cluster. |
| `saxpy` instead of a multiply and an add | 0.03 less in isolation, for SciPy in every worker. |
| Python 3.14, with AES-128 | The workers' user time over slow connections rose from 2.33 to 2.58. |

### Two late findings

- **Handshakes cost more than was thought.** `cffd818` sends each lease of a busy job to the worker that holds its
  box's control connection, so that the bulk connection is reused. Over slow connections with TLS that gave 2.87
  (2.82-3.14) against 3.60, and in another series 2.77 (2.63-2.80) against 3.18 (3.02-3.46).
- **The forecast was biased by the low-water mark.** It divided the bytes read by the time until now, while up to
  1 MiB waited in the kernel, so a slow upload never seemed less than a second from its end. With OpenSSL 3.0 sums
  had 7 updates and the durable ratio was 0.32. Measured from the last read (`3a3c687`), they have 44, and the ratio is 0.046.

## The fourth pass

The first measurement on an idle Zen 5, the roofline's processor: CPU-s/GB at `7131ab8` on 32 cores, with the default
`--seconds 10` and OpenSSL 3.6.5; medians (ranges) of three. Four of six meet their target.

| Load | Plain | TLS | OpenSSL 3.0, one run | On 8 cores of the busy machine, one run each: plain, TLS, 3.0 |
| --- | --- | --- | --- | --- |
| 20 MB x 256 | 1.32 (1.26-1.38) | 1.96 (1.95-2.09) | | 0.94, 1.58, 2.43 |
| 200 MB x 64 | **1.73** (1.62-1.80) | 2.42 (2.31-2.45) | 3.63 | 1.33, 1.54, 2.38 |
| 4 MB x 2,000 at 9.6 Mbps | 1.56 (1.48-1.59) | **2.60** (2.37-2.69) | 3.44 | 1.16, 1.85, 3.16 |

The wrong guess was that an idle machine is the cheaper one. The last column, near `3cf7857`, met all six targets, so
tuning stopped there. It is no result: runs on the same 8 cores earlier that day cost up to 2.03 at 200 MB without TLS,
and up to 3.6 over slow connections with it. The cause was not measured. Candidates are the cost of waking an idle
virtual CPU, caches that the boxes and workers share only when they are on few cores, and the host's other tenants.

On idle Zen 3 machines, run alternately for 10 s. The later commit also has cheaper control connections, except in
the two rows marked `*`, which have only the changes below:

| Load | `f4177bf` | `3cf7857` |
| --- | --- | --- |
| 20 MB x 256, plain | 1.27 (1.23-1.29) | 1.31 (1.28-1.36) |
| 200 MB x 64, plain | 1.89 (1.83-1.93) | 1.87 (1.68-1.88) |
| 4 MB x 2,000, plain | 1.51 (1.47-1.55) | 1.28 (1.22-1.35) |
| 20 MB x 256, TLS | 2.49 (2.30-2.50) | 2.55 (2.43-2.57) |
| 200 MB x 64, TLS `*` | 3.09 (2.84-3.73) | 3.35 (3.26-3.41) |
| 4 MB x 2,000, TLS `*` | 3.10 (2.90-3.48) | 3.28 (2.99-3.44) |

Only the third row moved by more than the noise. At 200 MB without TLS, the largest cost left is the copy in `send`.

### Where a worker's time goes

Shares of the workers' samples in `perf` on the busy Zen 5 machine at `f4177bf`, one run each:

| Part | 200 MB x 64, plain | With TLS | 4 MB x 2,000, TLS |
| --- | --- | --- | --- |
| Kernel | 64% | 40% | 28% |
| Of all samples: `send`, `recv`, writes to the spool and blobs | 27%, 20%, 11% | | 8%, 8%, 0% |
| OpenSSL | | 14% | 16% |
| libc, mostly copies around `MemoryBIO` | 2% | 17% | 16% |
| Python and uvloop | 13% | 14% | 30% |
| Sum, digest and norm | 21% | 15% | 9% |
| Beside the workers: etcd and coordinators, CPU-s/GB | 0.24 | 0.33 | 0.75 |

Page faults were a wrong guess: they are under 1% once the warm-up has filled the pool. A third of etcd's samples
are context switches and wake-ups. The one avoidable cost that stood out was
[the wake-ups of slow downloads](bulk-transport.md#wake-ups-of-slow-downloads).

| Not kept | Result |
| --- | --- |
| Spool writes of 16 MiB, at 200 MB x 64 without TLS | 1.60 against 1.61 CPU-s/GB in the workers; 12 samples each on the busy machine |
| Reads and writes of 2 MiB, likewise | 1.65 against 1.61 |
| Adding in blocks of 64 to 256 KiB | 0.12 to 0.13 against 0.12, in isolation |
| Adding all spool files in one pass | 0.12 against 0.16 for each spooled GB in isolation, or 2% of that load. Bounding its mapped memory needs a window for each file. |

Over slow connections about one lease in five paid a handshake, 3% of a worker. The likely cause: the first leases of
each synchronous round do not go to their home worker.

### The memory budget

Small uploads and write buffers took whatever was free at the time, and the cache and the sums then claimed their
shares on top. A test with the real shares reached 118% of the budget, both with 4 MiB uploads and with the write
buffers of 16 MiB ones. The spool and the cache now draw on one allowance of 80% (`02962e0`). A write buffer takes
1/32 of what is left, down to 128 KiB, which each upload keeps even beyond the budget. The first idea, evicting while
the pool is full, fails: evicting a blob that is in use frees nothing, so it would empty the cache.

At 2 MB x 2,560 with `--memory-mb 300` on Zen 3, peak RSS fell from 3,502 MB (3,484-3,504) to 3,177 (3,148-3,184).
The spool ratio rose from 0.74 to 0.78, at 490 and 495 updates a second. That compares `f4177bf` with `3cf7857`, which
also has a cheaper control connection.

### One flush time

The committer had an ordinary and a burst flush time, each with a callback. It now has the later time only, and the
forecast decides how much of the wait serves only the end of a burst (`6f91eb7`). Either limit alone would be
simpler, but 4 s missed the durable ratio on a busy machine, and 7 s delays steady traffic. One behaviour changed:
within 11 s of its deadline, a large update in steady traffic waits up to 3 s less. The durable ratio stayed at
0.225 for 200 MB x 64, and at 0.04 over slow connections.

## The fifth pass

CPU-s/GB on the idle Zen 5 machine with OpenSSL 3.6.5, in the order of the runs. The machine became up to 25% faster
during the series, for no known reason, so only the columns compare.

| Load | Commit | First | Second | Third |
| --- | --- | --- | --- | --- |
| 200 MB x 64, plain | `e10cdcd`; `5d8a22f` | 2.08; 1.57 | 1.77; 1.45 | 1.58; 1.26 |
| 4 MB x 2,000, TLS | `e10cdcd`; `5d8a22f` | 2.81; 2.37 | 2.39; 2.19 | 2.26; 2.19 |
| 200 MB x 64, TLS | `5d8a22f` | **2.63** | 2.20 | 2.06 |

All six medians meet their target, three of them by less than the intended 15%. Each change alone, on the busy machine:

| Change | Gain |
| --- | --- |
| A timer slack of 2 ms for etcd (`fbc161a`) | 0.23 core against 0.31 and 0.32, in idle clusters side by side. Appends took 4.0 ms against 4.1, and the write gap after a kill 572 ms against 564. |
| [Larger turns and `vmsplice`](bulk-transport.md#larger-turns-and-sending-without-a-copy) (`f9ef69e`, `87cb6ee`) | At 200 MB, 0.29 in the plain sends and reads, and 0.15 with TLS. About 0.1 over slow connections. |
| `saxpy` on the event loop (`e19981d`) | 0.08 against 0.11 for each GB from memory, and 0.11 against 0.16 from files. It costs about 20 MB in each worker. That commit's simpler scan was not measured alone. |
| Home workers from a burst's first lease (`f10960d`) | Calls of `do_handshake` for each slow lease fell from 0.4 to 0.004. They had been 1.4% of a worker's profile. |

| Not kept | Result |
| --- | --- |
| Handling events every 10 ms among many transfers | Time slices of one run suggested 1.59 against 1.94. Two clusters side by side gave 1.83 against 1.80, so the first figure was an artifact. |
| A heap that is never trimmed, without `rep movsb` | 1.88 against 1.80 in the workers |
| etcd with a backend batch of 0.5 to 1 s, or a heartbeat of 80 ms | About 0.02 core each: too little for a change to consensus |

With few boxes, throughput did not change. Three runs each on 12 busy cores showed two costs, whose cause was not
isolated: ack p99 at 200 MB x 8 without TLS rose from 0.58 to 1.02 s, and the lag at 20 MB x 32 from 0.07 to 0.12 s.

Two comparisons with Flower ran at once to save time, which was a mistake. Lomara fsyncs and Flower does not, and they
shared a disk: 2 MB x 32 gave 291 updates a second and a ratio of 1.97, against 400 and 2.7 in one run without that
neighbour. Flower's runs at 200 MB x 16 failed, because both comparisons used one port.

What separates this from the roofline, over slow connections with TLS: Python takes 27% of a worker, the kernel about
a quarter, libc's copies around `MemoryBIO` 16% and libcrypto 16%, and etcd and the coordinators add 0.5 per GB. At
200 MB without TLS it is mostly the kernel: TCP on loopback, and 0.63 spooled bytes for each byte.
