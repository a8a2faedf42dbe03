# Inline leases

## Problem

A 50 kB lease cost the servers about 2.4 ms, two thirds of it in the workers. It ran two requests of the bulk protocol in nine messages,
and a quarter of the leases also left their home worker to balance reserved bytes, which cost each a connection.
[The earlier attempts](update-cost.md) had stopped at channels.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| How does the model travel? | In a message after the grant, in the same write if it is in memory | Inside the grant. A grant would wait for the model's load, and slices and revocations could overtake it. |
| Which patches does the box need? | The worker remembers the version of each job's last lease on the connection. A wrong guess wastes up to 256 KiB, and the box sends a request. | The box's cache in `hello` and `release`: more state in the log, for a guess that is almost always right. |
| Does an upload get `received`? | No. The `release` follows in the same write, and a lost update is repeated as if its worker had failed. | A reply costs a write, a wake-up and a round trip of the slot. It is needed only with `min_sum_size`, which forbids a repetition, so those sites use requests. |
| What paces it? | The box waits for its slice, and sends inline only what that carries in 0.25 s | Any size: a link as slow as its slice would carry the update only after the wait, in twice the time. |
| What bounds memory under overload? | An update is copied to the spool at once, and its validation waits for admission. Without memory there, it is discarded, and the box sends a request. A download waits for admission, and is not sent to a socket that has queued output. | Leaving downloads to requests while congested. That was the first version: on 3 cores a fifth of the downloads fell back, which made the worker slower when it was busiest. |
| What does a restarted agent do? | It lists the lease as uploaded, queries the worker, and repeats the update if the worker lacks it | Listing it as running, for the leader to confirm. A `release` from the earlier connection can arrive after that `hello`, and free a slot that the box is using. |

A header is checked by `_check_header`, a body by `validate_upload` and a commit by `_commit`, on both paths.

## Results

Server CPU ms for each update, medians (range) of three alternating runs on an idle 32-core AMD EPYC. Both commands of
[the manual](../docs/performance.md) ran at the same time, on 24 and 8 cores. `e625cefa` also has every other change since the release.

| | 50 kB x 256, `9d0441e` | `e625cefa` | Workload, `9d0441e` | `e625cefa` |
| --- | --- | --- | --- | --- |
| Workers | 1.79 | 0.85 | 2.66 | 3.44 |
| Their system time | 0.37 | 0.12 | 0.52 | 0.90 |
| Leader; followers; etcd | 0.37; 0.29; 0.29 | 0.34; 0.24; 0.19 | 0.49; 0.45; 0.40 | 0.58; 0.46; 0.38 |
| Total | 2.81 (2.55-2.84) | 1.66 (1.58-1.69) | 4.03 (3.77-4.95) | 4.96 (4.67-4.97) |

**Both targets were missed.** At 50 kB the workers' cost halved, but the total is 0.59 of the release's, not 0.5: the coordinators and etcd are now half of it.
On 3 busy cores, single runs gave 3.43 for the release, 2.73 before this work, and 1.49 and 1.45 with home routing and inline transfers. Those two changes were not measured apart.

The roofline of a worker is about 0.1 ms: 100 kB through TLS and TCP at 0.7 CPU-s/GB, and three system calls. It is at 0.85. Python has 59% of its samples, the kernel 18%,
OpenSSL 7% and libc 6%, with about 700 calls for each update, before the header's parsing left its thread.

**The workload's workers cost 29% more than the release's.** In one run with `--fleet-scale 0.15` on busy cores, 72% of the uploads were inline. The rest are too large or slower
than one burst. Their checkpoints were [the cause](small-lease-cost.md).

## Not built

- **Fewer heartbeats.** An unsolicited pong needs no echo, and a worker already counts it. But a box must detect a silent worker whenever a slot is free or a transfer runs,
  so only a full box could use it, and its revocations would come later. The estimated gain was 25 to 60 µs an update. They were [measured later](small-lease-cost.md#heartbeats).
- **Fewer copies in TLS** for large updates: not attempted.

## A repetition that starved

A repetition has no slice, and used only the uplink that other uploads left idle. In a test with a 40 s upload on the whole link, a 10 kB
update with 10 s left was never sent. It now gets a tenth of the link, if that meets its deadline. The link's total is unchanged, so
the others are slowed by a tenth at most, for the repetition's size. A repetition that a tenth cannot finish takes nothing from them.
