# Short rounds of fast boxes

## Problem

At `97f0fb9`, `lomara bench ingest` with 2 MB from 32 boxes made 1.6 to 1.8 times Flower's updates a second,
against a target of 2. All figures here are from an otherwise idle Zen 3 virtual machine, with servers and boxes on
12 cores and TLS. Its speed differs by up to 25% between sessions, so only figures of one series compare.

## What bounds it

A round is a closed loop, and no process is busy throughout. Giving it 32 cores changed nothing. Timestamps of every
step, as means over about 40 rounds, in ms from the end of the previous aggregation:

| | First grant at a box | Every worker has the model | Last download | Last upload | Last sum stored | Aggregation starts | Ends |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 9 | 39 | 56 | 74 | 87 | 93 | 105 |
| After | 10 | 12 | 39 | 54 | 68 | 75 | 86 |

A lease costs its worker 6 ms, three quarters of it TLS and TCP, and a worker is one event loop. So the round waited
for the worst worker, which had three handicaps:

- **Too many boxes.** Homes are random, so the busiest worker had 8 or 9 of 32. The router's margin of 3 uploads allowed that.
- **No model.** The node without a copy asked for it after the grants. Its request queued behind 14 ms of downloads, and its
  second worker then waited for the shared file.
- **The reducer's work.** It receives four of the six sums and aggregates, which costs it as much as 3 to 4 leases.

The remaining 41 ms are serial: two replicated writes, two or three appends, and the leader's 32 grants.

## Each change's gain

Updates a second, in runs of 3 to 4 s. Each series alternated its variants.

| Series | Variant | Result | Outcome |
| --- | --- | --- | --- |
| A, on a slow host | None | 240, 248 | |
| | The reducer announces the model | 263, 255 | Kept |
| | The margin shrinks toward a round's end | 244, 243 | No gain alone |
| B | None | 308, 298 | |
| | Both, and recent connections stay open | 320, 308 | Kept |
| | And the reducer takes 3 leases fewer | 353, 329 | Kept |
| | And the holder of the second copies 1 fewer | 358, 325 | Not kept |
| | That, without the announcement | 364, 315 | |
| | That, with quanta of 512 KiB | 380, 363 | |
| C, six runs each | All that B kept, and digests up to 4 MiB on the event loop | 373 (345-393) | |
| | And a copy's body is sent before `continue` | 377 (372-391) | Not kept |
| | And quanta of 512 KiB | 392 (349-417) | Kept, while a process has few transfers and all are short |

- **Balancing first gained nothing.** The leases that left their home went to another worker in every round. A box kept two
  connections, so each round paid 2 to 4 handshakes of 4 ms on the critical path. And the reducer was still the slowest.
- **A shrinking low-water mark between nodes,** to overlap a copy's decryption with its encryption, was within the noise.
- **Loading the model at the grant** was not built. Its request would race the boxes' by under 1 ms.
- The announcement goes to every worker, so it is limited to rounds of under 10 s. A worker ignores it unless it had an
  update of the previous version. Having that version in its cache is the wrong test, because the prefetch itself keeps it true.

## 200 MB from 8 boxes

The margin put five uploads on one worker and three on another, while four workers were idle. With two each on four
workers, one series gave 4.33 updates a second against 3.23, and 3.53 CPU-s/GB against 3.18: four sums cost more than
two. Unloading the reducer as well gave 3.36 against 3.88, because it makes a fifth sum, so only jobs that stay on their
home workers do that. Preferring workers whose node has the model showed no gain.

A job's first round keeps the whole margin. Without, it spread over all six workers, the route stayed that wide, and later
rounds made five sums.

The same rule gives 200 MB from 64 boxes six workers instead of five. In three alternating pairs on 32 cores, that gained
9% to 20% in updates a second and cost 1% to 12% more CPU time per GB. 20 MB from 256 boxes gained 8% to 13% at no cost.

## 2 MB from 8 boxes on 4 cores

This case was not used in tuning, and the new rules first made it worse: 100 (90-105) updates a second against 116
(111-117). They spread 8 leases over five or six workers, and each made a sum. A small round of fast leases now fills few
workers, as large updates do: 110 (109-116) against 107 (97-113). Flower makes 158 (138-170). A round's replication and appends
cost the same for 8 updates as for 32, and here they share 4 cores.

## Result

Three alternating runs of `benchmarks/peers/compare.py --cores 0-11 --seconds 5`, in updates a second:

| | 2 MB x 32 | 20 MB x 32 | 200 MB x 8 |
| --- | --- | --- | --- |
| `97f0fb9` | 310 (277-317) | 58 (47-60) | 3.0 (2.9-3.1) |
| With these changes | 343 (338-358) | 63 (61-64) | 3.8 (3.5-3.8) |
| Flower | 172 (168-173) | 14.3 (14.2-16.3) | 1.3 (1.2-1.4) |

At 2 MB that is 1.99 times Flower. A series half an hour earlier gave 377 against 180, so the target of 2 has no margin.
The servers' CPU-s/GB rose from 2.8 to 3.4 at 20 MB and from 3.4 to 4.2 at 200 MB, where more workers now make sums.

## TLS libraries

One thread on Zen 5, in memory, CPU-s/GB, best of four:

| | Encrypt | Decrypt |
| --- | --- | --- |
| `ssl` with OpenSSL 3.0 | 0.39 | 0.42 |
| pyOpenSSL, with its own OpenSSL 4.0 | 0.31 | 0.32 |
| Records of our own, on `cryptography`'s AES-GCM | 0.22 | 0.21 |

A transfer costs a worker about 1.1 with the kernel's part, so these would save 8% and 17% of it. Neither is worth a
second certificate stack or our own nonces.

## The number of workers

With k workers, each transfers 2n/k models for a round of n leases, and the reducer receives k sums, each with a fixed cost of
about 4 MB. The minimum is at k = sqrt(2ns / (s + 4 MB)) for a size s: 2 for 8 leases of 2 MB, 5 for 32, and 4 for 8 of 200 MB, as
measured above. The model's holders come first. [A short round with one commit](one-commit-rounds.md) has the gain.
