# Bulk transport

## Problem

Tuned aiohttp costs 1.78 CPU-s per GB down and up without TLS, and 2.52 with it, before anything is
replicated. That is already past the targets of 1.6 and 2.5, so tensors use a framed protocol that
receives straight into the spool.

## Three implementations

| | Commit | `bench ingest` 20 MB x 32, worker loops' CPU-s/GB: plain, TLS | Why it was replaced |
| --- | --- | --- | --- |
| `BufferedProtocol` on aiofastnet 1.2 | `0732610` | 1.01, 2.88 | See below |
| `BufferedProtocol` on uvloop | `2c8a8b5` | 1.18 and 2.03, 2.59 and 2.72 | Over 1 MB of TLS buffers for every connection that has carried a body |
| Own reads and writes on raw sockets | `60cf8c3` | 1.54, 2.75 | |

These are single runs on an overloaded machine, and their differences are noise. The choice was made
on faults and memory, not on speed.

aiofastnet was the first choice because it had the lowest TLS cost in the roofline study. It failed
in three ways. It does not decrypt buffered records after `resume_reading`, which stalled every
paced download; the unpaced benchmark never noticed. A cancelled connect left a timer on a
descriptor that was then reused, which aborted fleet processes. And it writes a temporary file in
each handshake, on the event loop. It also holds the GIL through system calls.

The raw-socket stream reads only on demand, so it needs no input buffer and no pause. TLS feeds
`MemoryBIO` 64 KiB at a time from a shared buffer. One connection, 400 MB, CPU-s/GB, median of three:

| | Receive, OpenSSL 3.0 | Send, 3.0 | Receive, 3.6 | Send, 3.6 |
| --- | --- | --- | --- | --- |
| No TLS | 0.15 | 0.40 | 0.18 | 0.55 |
| `SSLSocket` | 0.99 | 1.26 | 0.64 | 0.92 |
| `MemoryBIO`, 64 KiB | 1.18 | 1.04 | 0.53 | 0.76 |
| `MemoryBIO`, 256 KiB | 0.80 | 1.06 | 0.54 | 0.75 |

Larger pieces help only receiving on 3.0, and a `MemoryBIO` never shrinks. In the whole benchmark,
256 KiB pieces with 4 MB of unsent kernel data were no better (2.67 against 2.39). `TCP_CORK` gained
nothing. A low-water mark of 1 MiB instead of 256 KiB gained 11% in one noisy run over slow
connections, and was left out: it pins four times the kernel memory.

## Handshakes

A mutual handshake costs 4 ms on each side with OpenSSL 3.0, and 0.9 ms with 3.6. When 24,000 grants
arrived at once, loop iterations took seconds, heartbeats timed out, and the reconnections kept
12,000 boxes offline for good. Now a port runs eight handshakes at a time and leaves the rest in the
listen backlog, bulk handshakes run in two threads, and simultaneous silence of many boxes in an
accelerated cluster gets the timeout of real time. A handshake gives up its slot after 50 ms, so idle
clients cannot block a port.

A job's uploads meet on one worker, so consecutive leases of a box usually go to different workers
and each pays a handshake. For updates of a few MB this is the largest cost per lease.

## Shared TLS buffers

The sections above describe `9ae4dd6`. With 48 connections instead of one, each connection's `MemoryBIO` is
out of the cache whenever it is used. All connections of a thread now share one pair, which every operation
leaves empty. CPU-s/GB with OpenSSL 3.6 on the busy Zen 5 machine, median (range) of three:

| | Receive | Send |
| --- | --- | --- |
| A pair per connection, 64 KiB | 0.71 (0.61-0.74) | 0.86 (0.85-0.88) |
| Shared, 128 KiB | **0.50** (0.47-0.64) | 0.83 (0.82-0.87) |
| Shared, 256 to 300 KiB | 0.55 (0.53-0.56) | **0.74** (0.72-0.84) |
| `SSLSocket` | 0.73 (0.54-0.77) | 1.04 (0.96-1.07) |
| `SSLSocket` with `TCP_CORK` | | 0.83 (0.68-1.05) |

Sharing rules out handshakes in threads, so they run on the loop again, still eight at a time. That matters
with OpenSSL 3.0, where one takes 4 ms. A body is now encrypted and sent piece by piece from the write
callback, without waking its task.

The low-water mark is 1 MiB after all, and 256 KiB once a process's marks total 512 MiB, which bounds the
kernel memory. One worker with 333 slow TLS connections cost 2.07 against 2.28, in one run each.

## On Zen 3

One thread in isolation, CPU-s/GB with OpenSSL 3.6: encrypting takes 0.41 and decrypting 0.44, each `MemoryBIO`
call 0.04, and TCP 0.13 to send and 0.11 to receive. That is 1.2 down and up, against about 2.0 in a worker at
20 MB x 256.

To see through the noise, the six workers of one cluster ran different variants, rotated over six runs. Medians of
the workers' CPU-s/GB, whose runs spread by 0.2 either way:

| Variant | 20 MB x 256 | 4 MB x 2,000 | Outcome |
| --- | --- | --- | --- |
| None | 2.27 | 2.97 | |
| No `rep movsb` in glibc's `memcpy`, as in all rows below | 2.22 | 2.92 | Not kept |
| `SSLSocket` with `TCP_CORK` | 2.43 | 3.05 | Not kept: system time rose by 0.3 |
| 1 MiB for each write | 2.07 | 2.85 | Kept as four pieces in a turn |
| `_sslobj.read`, and pieces of 256 KiB | 2.08 | 2.84 | Kept |
| A heap that is never trimmed, in huge pages | 1.99 | 2.90 | Not kept: a second series gained 0.04 to 0.09, and huge pages took 25 MB a worker |

- Receiving cost 1.1 in isolation, and 0.7 without `rep movsb`. That looked like the answer, but the workers did not
  confirm it. The isolated test's page-aligned buffer was the likely cause.
- AES-128, selected through `OPENSSL_CONF`, saved at most 0.03 each way in isolation.
- The first loop over pieces ran until the socket was full, which leaves ciphertext behind for each slow download.
  With the heap settings, it added 1 GB of RSS over 2,000 connections. The loop now polls the socket before each piece.
- Without a chain in its certificate file, a server builds and verifies its own in every handshake. An explicit one
  took the handshake from 0.79 to 0.67 ms on Zen 5.

## Wake-ups of slow downloads

A count of calls showed 18 turns of sending for each 4 MB lease, where 4 for the body and 4 for headers were
expected. The poll before each piece was the cause. The kernel accepts output below `TCP_NOTSENT_LOWAT` but reports
a socket writable only below half of it, so every wake-up sent one piece of 256 KiB. A larger mark alone changes
nothing, for the same reason. A turn now raises the mark by its own size, sends, and restores it (`3cf7857`).

The six workers of one cluster ran different variants, rotated. Mean CPU-s/GB of a worker with TLS, over the
number of samples given; 10 s runs, OpenSSL 3.6.5:

| Series | Before | Variant | After | Outcome |
| --- | --- | --- | --- | --- |
| Busy Zen 5, 4 MB x 1,200; 4 | 2.56 (2.46-2.68) | The raised mark: 8.5 turns a lease | 2.33 (2.29-2.40) | Kept |
| The same | | A constant mark of 2.2 MiB, without the poll | 2.37 (2.31-2.44) | Twice the kernel memory |
| Idle Zen 3, 4 MB x 2,000; 12 | 2.53 | The raised mark, lower in each of six runs | 2.44 | Kept |
| Idle Zen 3, 200 MB x 64; 12 | 2.75 | The raised mark | 2.75 | Fast connections gain nothing |
| Busy Zen 5, 4 MB x 1,200; 6 | 2.73 | A mark of 2 MiB, with the poll | 2.65 | Noise |
| The same | | A sleep of 2 ms in each loop iteration, to batch events | 2.74 | Not kept |
| Another such series, with the raised mark; 6 | 2.65 | Turns of 2 MiB | 2.74 | Not kept |
| The same | | A low-water mark of 2 MiB | 2.62 | Noise |

Whole clusters, run alternately on Zen 3, could not show the gain: 3.10 (2.90-3.48) before and 3.28 (2.99-3.44)
after, while the machine's speed drifted by 20%. The price is kernel memory: a slow download holds up to 1.25 MiB
instead of 0.5. On a real slow link the send buffer is smaller than a turn, so expect less of both.

Also measured:

- **`_sslobj.read` is gone.** Alone, on Zen 3, it gave 2.44 against 2.44 over slow connections and 2.78 against 2.75
  at 200 MB. Its row in the table above owed its gain to the larger pieces.
- **Piece sizes no longer matter.** In one thread on Zen 5 with 32 connections, every division from 64 KiB to 1 MiB
  received a GB, with digest and norm, for 0.40 to 0.47 and sent one for 0.39 to 0.44 (best of 15).
- **Not built: a record layer of our own** on `cryptography`'s AES-GCM, which would remove the copies around
  `MemoryBIO` (16% of a worker is in libc). Python gives the traffic keys only to a key log file, and the project
  would own nonces and key updates.

## Larger turns, and sending without a copy

Whole runs on a busy machine differ by 20%, which hides any single step. So the workers of one run changed their
variant every 43 ms, and summed the thread time of each send, read and scan by variant. Two variants that share a
code path agreed within about 0.02. CPU-s for each GB that the operation moved, on the busy Zen 5 machine, one run a
series:

| Load | Operation | Turns of 1 MiB | Variant | Result | Outcome |
| --- | --- | --- | --- | --- | --- |
| 200 MB x 64, plain | Send | 0.45 | Turns of 4 MiB | 0.36 | Kept |
| | | | `vmsplice` and `splice` | 0.35 | Kept |
| | | | Both | 0.22 | |
| | Read | 0.34 | 4 MiB | 0.29 | Kept |
| | | | 256 KiB, so that the scan finds it in L2 | 0.43 | The scan rose too, from 0.19 to 0.23 |
| 200 MB x 64, TLS | Send | 0.72 | Turns of 4 MiB | 0.61 | Kept |
| | | | `MSG_MORE` between pieces | 0.70, and 0.63 with 4 MiB | Noise |
| | Read | 0.65 | 4 MiB | 0.61 | Kept |
| The same, another run | Send | 0.74 | One `sendmsg` for each MiB | 1.26 | Probably the heap grows and is trimmed in every turn |
| 4 MB x 2,000, plain | Send | 0.17 | `vmsplice` and `splice` | 0.09 | Kept |
| 4 MB x 2,000, TLS | Send | 0.49 | Pieces of 64 KiB to 1 MiB | 0.51 to 0.57 | Not kept |
| | Read | 0.58 | Pieces of 64 to 512 KiB | 0.56 to 0.60 | Not kept |

- **The size follows the number of transfers,** not each one's rate. A rate would give the faster upload the larger
  turn, and uploads that finish apart make more sums.
- **Large reads first broke the durable ratio:** 0.27 at 200 MB x 64. An upload to memory took 4 MiB in every
  iteration, and one to a file needed about three. A read now yields once for each 1.25 MiB, except the last read
  before a write to the spool. In a log of arrivals, files then finished within 0.1 to 0.6 s of memory.
- **Turns and marks of 2 MiB do help slow connections,** although each alone was noise in the series above. Two
  clusters of 3 workers and 1,000 boxes ran at the same time on the same cores, with TLS. In six such pairs the
  workers cost 1.72 (1.56-1.91) against 1.89 (1.77-1.91), lower in five. The price is kernel memory, up to 2.5 MiB a
  transfer, so a worker with over 384 transfers returns to 1 MiB. Ack p99 rose from 0.3 to 0.6 s, probably because the
  forecast sees progress less often. On a real slow link the send buffer is smaller than a turn, so only reads gain.
- **`vmsplice`, not `sendfile`.** `sendfile` needs a second copy of the model in a file: writing and freeing it cost
  0.9 per GB in a memfd and 0.4 on ext4, and a worker sends each 200 MB model only 11 times. `vmsplice` takes the
  cached buffer itself. The kernel keeps its pages until the peer has them, so the pool must never reuse that buffer,
  and a fresh one costs 0.06. Copies between nodes are sent once, so they are still copied.
- **A microbenchmark would have rejected it.** With one connection, `send`, `sendfile` and `vmsplice` all cost 0.24 to
  0.43. Timers and softirqs dominated that profile. This machine uses BBR without `fq`, so TCP paces with its own timer.
  The congestion control is the host's choice, and was left alone.
- **Kernel TLS** is absent from this kernel: `tcp_available_ulp` lists only `mptcp`.

## The cipher, not the copies

The plan for 2.0 CPU-s/GB was to remove the copies around `MemoryBIO`. But in the steady state at 20 MB, a worker spends 9% in `memmove` and 39% in libcrypto. The roofline of 1.4 assumes
OpenSSL 3.6, and the measurements used Debian 12's 3.0, whose AES-GCM runs at 3.2 GB/s here.

`lomara bench ingest --workers 1 --seconds 10`, alternating, with servers and boxes on 3 cores of the busy Zen 5 machine. Server CPU-s/GB, median (range) of three:

| Variant | 20 MB x 32 | 200 MB x 8 | Outcome |
| --- | --- | --- | --- |
| OpenSSL 3.0.19 | 2.80 (2.76-2.82) | 4.10 (3.72-4.23) | |
| The same interpreter with OpenSSL 3.5.9 | 1.95 (1.67-2.12) | 2.76 (2.66-2.81) | Recommended, and the base of the image |
| OpenSSL 3.0.19 for the handshake, and [our own records](../experiments/tls_records/sitecustomize.py) on `cryptography` | 1.83 (1.77-2.04) | 2.74 (2.68-3.02) | Not kept |
| No TLS, one run | 1.19 | 1.47 | |

- One more run with 3.5.9 at 200 MB gave 6.07, while a test suite ran on its cores, and was repeated. With 8 boxes nearly every byte is replicated, so that column does not compare with runs of 64 boxes.
- **Our own records** have a recent cipher and two copies fewer, but a Python loop over the records. They gain no more than a newer library does. They would need the key log in production, and the project would own
  nonces, key updates and alerts.
- **pyOpenSSL** would bring `cryptography`'s recent OpenSSL to every host. Encrypting or decrypting a GB in isolation took 0.35 to 0.46, apart from a slower first run. The `ssl` module took 0.38 to 0.62 with 3.0, and 0.25 to 0.28 with 3.5.
- **AES-128** runs at 4.2 GB/s with 3.0, which would save about 0.2. Python cannot select a TLS 1.3 cipher.
- The gain depends on the CPU's vector AES instructions. On a Xeon, an earlier comparison of 3.0 with 3.6 gave only 2.87 against 2.61.
