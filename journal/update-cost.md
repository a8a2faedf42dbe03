# The cost of a small update

## Problem

The workload is `consortium` cut to 1,200 s, with `--fleet-scale 0.5 --size-scale 0.002 --time-scale 4 --workers 1`
on 8 cores: 6,000 boxes, about 450 updates a real second, 79 kB each. At `d384105` an update cost the servers
9.5 to 9.8 ms of CPU on Zen 5. The target was 2. The run's window includes a drain of about 150 real seconds, so 2 ms
allows 0.6 core for all processes together, and an idle cluster took 0.37.

## Result

The target was missed. Three runs of `feedfa5` and one of `d384105` ran at the same time, each on 8 cores of an idle
Zen 3 machine, with the default install and TLS. They did not alternate.

| | `d384105` | `feedfa5` |
| --- | --- | --- |
| `cpu_ms_per_update` | 8.06 | 4.40, 4.41, 4.43 |
| CPU-s of the workers; etcd; the leader; each follower | 837; 159; 85; 22 | 480; 74; 62; 30 |
| `worst_share`; `worst_useful_share` | 0.970; 0.944 | 0.952 to 0.954; 0.935 to 0.943 |
| Publish lag max; ack latency p50, max, in workload seconds | 5.2; 2.7, 8.7 | 2.3; 5.2, 16.6 |

The newer commit also has credits and another scheduler. The CPU-s include start-up.

### Each change's gain

Single runs, side by side within each series. The changes that are not listed were not measured alone.

| Series | Without | With |
| --- | --- | --- |
| Channels; 620 s on a busy Zen 5 machine | 5.57 ms, `worst_share` 0.814 | 4.43 ms, 0.951 |
| Paced appends and frames; the same series | 5.66 ms | 4.43 ms |
| Input in batches, by a second epoll set; idle Zen 3, before channels | 5.47 ms | 5.18 and 5.12 ms |

With only the routing and flush rules, the workers went from 2.8 cores to 2.0 in the steady state, in two runs on the
busy machine whose other load differed.

### The roofline of one update

| Part | Floor, ms | Measured on Zen 3, ms |
| --- | --- | --- |
| 79 kB down and up with TLS, its digest, norm and sum, at the 2.5 CPU-s/GB of large updates | 0.2 | |
| About 15 messages, 5 of them heartbeats, at an estimated 10 µs for the system call and the record | 0.15 | |
| 0.02 reconnections, each a handshake of 1 ms on a stock host | 0.02 | |
| The workers in all | 0.4 | 3.3 |
| The state machine and scheduler on three replicas, at 0.13 on the leader | 0.25 | 0.85 |
| etcd, almost all of it independent of the load | 0 | 0.5 |

Python is half of a worker, the kernel a fifth and OpenSSL a tenth. No function has over 8% of the samples: an update
passes through five wake-ups and two requests, each of which runs the whole path of a large transfer. Two designs
missed the target, kept connections and channels, so tuning stopped.

## The routing rule

A lease goes to its box's home worker, unless a larger sum pays for a handshake. If all of a job's leases stayed home,
a sum would have `1 + 0.2 × leases / workers` updates. While one update's part of that sum costs less than a
handshake, they stay. Otherwise the job fills as few workers as can carry it, and still prefers the home among those.

This replaced light leases, run lengths, the prediction of a burst's size, and the load estimates that a new leader had
to restore. The load is now the reserved bytes that the state already has. The last round's size stands for a burst.

## The flush rule

A batch is stored when the worker expects no further update for it, when it has 64, or at its deadline. A lease is
expected from its first transfer until its own deadline, so a count replaces the forecast of each upload's end. An
update waits for a fifth of its lease's duration, which costs a fifth more spool, for 15 s at most, and stops in time
for its round. The price is the receipt's latency: p50 rose from 2.7 to 5.2 workload seconds.

- **A round that can be due at any time** has `target_updates`, or is overdue. Its updates wait only as long as a sum
  takes to store. The leader could order the flush exactly, because it sees each release. That needs a second rule and
  a further append in every round, and was not built.
- **A wrong guess.** The due time rode in terms that were cached until the next model. From the seal to the publication,
  every worker took the round for overdue and made sums of about one update, just when it was busiest. This was read
  from the code after the first run at 120,000 boxes, and has no measurement of its own.

## Handshakes

A handshake does not cost 4 ms because of OpenSSL 3.0. The test machines' `openssl.cnf` prefers P-384, for which that
release has no fast code. One thread on Zen 5, the server's ms for a mutual handshake, means of 200:

| | The machine's groups | X25519 |
| --- | --- | --- |
| Full | 3.2 to 4.6 | 1.1 |
| Resumed from a ticket | 3.7 to 4.6 | 1.1 |
| Resumed from the server's cache | 3.4 to 3.6 | 0.4 |

| Option | Outcome |
| --- | --- |
| Session resumption | Not built: it repeats the key exchange, and a ticket decodes the certificate again. |
| Choosing the group in our contexts | Not done. It would override an administrator's policy, gain nothing on a stock host, and drop the post-quantum group of OpenSSL 3.5. |
| Opening transfer connections before the first lease | Not done: it only moves their cost out of the measured window. |
| Keeping transfer connections, and receipts on the control connection | Kept. A box needs two, not three. That was not enough: a new fleet's first 12,000 leases waited for them, and once credits held those grants back, `worst_share` was 0.87. |
| Channels: the bulk protocol inside the control WebSocket, up to 512 KiB | Kept. Requests, resumption and checks are shared with sockets. |
| A model inside the grant, and an update as one message | Not built. By a count of steps it might save a further third of a worker, but it is a second upload path for sizes that the consortium does not have. |

## Framing by libraries

One thread on Zen 5, µs to parse a masked message and frame a reply, means of 20,000:

| | 20 bytes | 900 bytes |
| --- | --- | --- |
| Ours | 3.1 | 7.0 |
| `websockets`, its sans-I/O core | 8.4 | 9.5 |
| `wsproto` | 17.8 | 21.6 |

At about 15 messages an update, ours saved under 0.1 ms, far from a fifth. `websockets` frames the messages and `h11`
the HTTP heads. `vmsplice` is gone: it served only clusters without TLS.

## The control plane

Cores of an idle cluster of three, on Zen 5, by stopping processes in turn:

| Raft heartbeats and etcd's timers | 10 appends a second | 10 follower reads a second | Workers | Supervisors |
| --- | --- | --- | --- | --- |
| 0.10 | 0.11 | 0.10 | 0.04 | 0.03 |

Under load, every frame with a release caused an append, and etcd took 0.9 core. Appends and frames are now paced by
the number of online boxes, and reads share the paced batches. A fixed cap would have slowed a closed loop of 32 boxes,
which needs 60 appends a second. Half of etcd's time is the kernel's, mostly wake-ups, and its JSON gateway is under a
fifth, so a gRPC client was not tried. A Raft heartbeat of 80 ms with a backend batch of 1 s took etcd from 81 to 69
CPU-s of a run, or 0.09 ms an update. That is too little for a change to consensus.

## Large updates

Credits and the flush rule failed together. Credits granted a round's leases in waves, each wave ended with no update
expected, and its small sum lowered the credits further. `bench ingest` with TLS on idle Zen 3, three alternating runs:

| | `d384105` | `feedfa5` |
| --- | --- | --- |
| 20 MB x 256: CPU-s/GB; updates a second; updates a sum | 2.19 to 2.62; 96 to 109; 43 | 3.24 to 3.59; 54 to 58; 5 |
| 200 MB x 64 | 2.79 to 3.02; 8.2 to 8.8; 10.7 | 4.49 to 5.31; 1.8 to 2.4; 1.1 |

One run without credits gave 2.39, 97 and 42 at 20 MB. A worker may now always hold 64 leases that cost mostly their
bytes, if they are at most 15 s of work (`bf7d657`). Raising the credits' time constants instead gave sums of only 9 to 15.

| Afterward | `d384105`, one run | `bf7d657`, three runs |
| --- | --- | --- |
| 20 MB x 256: CPU-s/GB; updates a second | 2.26; 107 | 2.43 to 2.61; 96 to 99 |
| 200 MB x 64 | 2.92; 8.6 | 2.50 to 2.78; 7.9 to 8.5 |

At 20 MB that is within the range of the release's four runs, but 8% above their median. The cause was not isolated.

## 120,000 boxes

One run of `benchmarks/headroom-faults.toml` at `50d64a9` on 32 idle Zen 3 cores, with the default install and
`--size-scale 0.0005 --time-scale 1.25 --aggregators 9 --workers 3 --shards 26 --reserved-cores 3 --drain-seconds 60`.
That commit has the earlier scheduler, and the stale due time described above.

| | Target | Result |
| --- | --- | --- |
| Receipts a real second: the whole run; its best 40 s | 2,500 | **2,064**; 3,124 |
| Promises | All | All but the share: `worst_share` **0.837** |
| Publish lag p50, max, in workload seconds | 15 | 6.2, **22.0** |
| Memory of the whole machine | | 53 GB |

After the disconnection, 48,000 handshakes at about 17 ms for both sides saturated the machine, and the slots took
over 120 workload seconds to fill again. At other times it had about 6 idle cores, and the leader used 0.5 to 1.

## A later profile

At `533deca` a worker's profile was as flat: Python 53%, the kernel 20%, libc 10% and OpenSSL 10%, with no function of ours
above 3%. The other processes take 1.35 ms, so the target would leave the workers a fifth of what they use.

Huge pages for the heap, as in the coordinators, were switched on in two of three workers in the middle of one run. Against
the third, they saved 3% and 4.5%, after 1 to 2 CPU-s for the collapse. They were not kept.

## After checkpoints, cells, queued grants and patches

Neither a small update nor a cluster of one cell may become slower by these features. On a busy machine, updates of 50 kB
had seemed to [fall by a fifth](resumed-uploads.md) with the spool's checkpoints. `d743a66` precedes all four features, and `a6c5d0c` has them.
Three alternating runs of `lomara bench ingest --box-count 256` on 32 idle AMD EPYC cores, with the default install, TLS and one cell, in their order:

| | `d743a66` | `a6c5d0c` | Ratio of the medians |
| --- | --- | --- | --- |
| `--seconds 15 --update-mb 0.05`: updates a second | 1,502; 1,877; 1,740 | 1,735; 1,627; 1,706 | 0.98 |
| Server CPU for each, ms | 2.71; 2.17; 2.27 | 2.34; 2.49; 2.34 | 1.03 |
| `--seconds 8 --update-mb 2`: updates a second | 624; 692; 658 | 691; 654; 698 | 1.05 |
| Server CPU for each, ms | 7.91; 7.17; 7.61 | 7.08; 7.65; 7.22 | 0.95 |

Every median of `a6c5d0c` is within the range of `d743a66`, so no profile was taken. That range is wide, and the first run is its worst:
against the other two alone, the median at 50 kB has 6% fewer updates and 5% more CPU. A cost of that size is not excluded.
The updates are `native` and too short for a checkpoint, so these runs measure what the features cost a task that does not use them.

An earlier series of the 50 kB command compared `9d0441e` with `c959ec5`: 1,609 (1,581-1,716) and 1,774 (1,620-1,805) updates a second,
at 2.48 (2.33-2.60) and 2.30 (2.25-2.47) ms. Two figures of the release `9d0441e` were not measured again: 109 (89-117) updates a second
with `--update-mb 20`, and a longest pause in grants of 1.37 (1.21-1.39) s in
`lomara bench faults --seconds 60 --seed 1 --fault kill:leader --fault pause:leader`.

### Two cells with gateways

One run of `lomara bench workload demo --cells 2 --gateways --size-scale 0.005 --time-scale 3` at `a6c5d0c`, on 9 busy cores, kept every
promise through a kill and a partition of the root's leader, with 109 models recomputed. `worst_share` was 0.950, `worst_useful_share` 0.892,
and the longest publish lag 4.4 workload seconds. It has no run with one cell to compare with.
