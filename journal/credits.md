# Credits

## Problem

At `d384105` the leader did not know a worker's load. With twice the fleet that the servers could carry it kept granting, the
rate rose by 5% and the useful share fell from 0.93 to 0.72. It inferred overload from silence, late, and then stopped every task
(`scale.md`). The fixed spool of 20 GB limited 1,200 boxes to a share of 0.22, and nothing said so. With one of three nodes cut off,
36% of a 200 MB task's finished uploads got no receipt.

`benchmarks/peak.py` confines the three workers to one core, so that a small fleet can offer several times what they take. Each
worker then has a third of a core, and every iteration of its loop takes three times as long: a harsh case.

## What a credit is

| Option | Outcome |
| --- | --- |
| A token bucket of grants | Not built. A lease costs a download now and an upload minutes later. Charging both at the grant slows the fill of a fleet that fits, and so costs the first window's share. Charging only the download lets a wave of uploads overload the worker. |
| A window that grows while the worker is idle, as in TCP | Not built. A worker is idle while a new fleet trains, so the window would open fully before the first upload. |
| A running lease consumes its cost over its job's mean duration; the worker advertises its measured capacity | Kept. A fleet that fits is never limited in the steady state. |

The worker fits one factor, utilization over work, where work has a fixed ratio of leases to bytes. A fit of both costs was not built: a
steady workload has one mix, so the two cannot be told apart. A saturated disk or network shows as sums that wait for earlier ones,
which counts as full utilization. No benchmark has saturated either, so that path has only unit tests.

## Dividing a shortage

Stopping the scheduler when credits run out is not enough: it decides box by box, so the tasks of whichever boxes become free take them.
Dividing the credits themselves by weight would leave a task with long, cheap leases its whole share and cut the others deeply. We
limit every job to the same fraction of its entitlement, which maximizes the worst share. `lomara simulate consortium --fleet-scale 0.1`,
which makes 23.8 updates a second and 6,866 Mbit/s without limits:

| Limit | Result | Worst shares of the 14 tasks |
| --- | --- | --- |
| `--server-leases-per-second 6` | 6.09 updates a second | 0.22 to 0.24 |
| `--server-mbps 2000` | 2,074 Mbit/s | 0.28 to 0.29 |
| `--server-spool-gb 60` | 8.0 updates a second | 0.30 to 0.31, and 0.37 for the two exempt tasks of 2 MB |

Limits alone gave a synchronous task of `hard-synchronous` 0.06 where the others had 0.22: they took its credits between its rounds.
They now leave room for its mean, and its bursts may overdraw by a fifth. The shares are then 0.15 to 0.17.

## What failed on real workers

The simulator made the design look finished. Real workers failed in several ways. These are single runs on a shared machine unless
marked, so only the large differences count, and most changes have no gain of their own.

| Observation | Cause | Change |
| --- | --- | --- |
| 24,000 leases were granted in 3 s, and the queue grew to 67 s. | The worker had measured nothing yet. | No grant while earlier downloads have not started. |
| A worker served about 20 transfers a second. | 4,000 queued connections each got `pending` twice a second: half of its profile. | Every 3 s in the queue. |
| 3.7% of the leases were acknowledged. We first read the rising credits as a warm-up. | Clients timed out in the accept backlog, so every handshake was with a closed socket. Without transfers to measure, the credits drifted back to their prior. Other workers waited in the same backlog, so sums failed too. | A client that has hung up is dropped without a handshake. A backlog of 2 s is shed. It counts as a queue. |
| Seven in eight boxes left and did not return. | They gave up on a worker after 3 s, and their handshakes made it slower. | A box's timeout follows the delay of the last echoes. |
| Publish lag of 29 to 57 real s (isolated). | A round needs dozens of iterations, and 24 handshakes or 300 paced uploads made each last 0.6 to 1.2 s. Starting a paced upload costs nothing, so a queue at the start did not help. | One pacer keeps iterations near 40 ms, for handshakes, starts and the parts of large transfers. Lag 2 to 13 s afterward. |
| The credits halved when the first uploads came. | We had guessed that an uploaded byte costs two downloaded ones. It costs about six. | The ratio. |
| At 2 and 4 times the peak, small updates ran at 280 and 205 a second (isolated). | A quarter of the leases left a home worker that was briefly full, and paid for a handshake. | Workers of a pool share a margin of 30%. A box whose home is full is skipped unless another worker has spare time. |
| `lomara bench ingest` fell from 8.2 to 1.8 updates a second at 200 MB (isolated). | We had reasoned that a closed loop fits its own credits, and did not measure it. Grants came in waves, and each made its own sum. | See `update-cost.md`. |

A larger fleet is a different overload from more leases. By our estimate of 50 µs for a heartbeat and 4 ms for a handshake, heartbeats and
the reconnections of dropouts are a fifth of the cost of a consortium box with small updates. They do not fall when the box gets
fewer leases. `--load-factor` therefore shortens the leases and rounds of a fixed fleet.

## Results

One machine of 32 AMD EPYC cores ran the copies of all scenarios at once, with TLS, at time scale 3 and with files in memory. Both
series precede the change for large updates in the last row above.

`benchmarks/peak-matrix.sh leases` at `d1df5ad`, three runs each, and one of `d384105`. Nine in ten boxes leave at the end.

| Offered leases a real second | Receipts a real second | Acknowledged | Longest lag, real s | Least over median share | Limit ends after, real s |
| --- | --- | --- | --- | --- | --- |
| About 315 | 255 to 268 | 99.8 to 100% | 4.6 to 10.5 | 0.94 to 0.97 | |
| About 630 | 287 to 304 | 99.2 to 99.9% | 7.1 to 10.2 | 0.90 to 0.92 | 21 to 22 |
| About 1,260 | 272 to 282 | 97.6 to 98.9% | 10.4, 16.2, 17.4 | 0.58, 0.89, 0.93 | 21 to 22 |
| 630, `d384105` | 87 | 38% | 62 | | |
| 1,260, `d384105` | 99 | 18% | 129 | | |

The machine was oversubscribed. Two shorter runs of the third row on another machine had a longest lag of about 3 s, so the
cause of the 16 and 17 s is not established. Most of the 21 s passes before the vanished boxes are noticed. At the first row's load the
worst share is 0.83 to 0.84, although the fleet nearly fits.

The `bytes` series was not run in this form. Single earlier runs (`1e068f3`) that offered about 1.7 and 3.4 times the
peak served 108 and 118 MB/s, acknowledged every lease, and had a lag of at most 5.8 real s.

`benchmarks/peak-matrix.sh faults` at `c862ff4`: 3,000 boxes at about 60% of the peak. The workers share a core, so a fault takes no
CPU away, but the reconnections must fit in it. Every run kept every promise.

| Fault | Worst useful share | Acknowledged | Longest lag, workload s |
| --- | --- | --- | --- |
| None | 0.868, 0.919, 0.935 | 99.6 to 100% | 1.7 to 3.0 |
| Kill for 60 s | 0.873, 0.879, 0.898 | 100% | 1.9 to 5.7 |
| Pause for 60 s | 0.890, 0.898, 0.921 | 99.6 to 100% | 3.8 to 12.4 |
| Partition for 300 s | 0.790, 0.827, 0.877 | 98.9 to 99.9% | 12.1 to 13.9 |

The aim of 0.03 is met for the pause, missed by 0.01 for the kill, within the spread of the runs without a fault, and missed by 0.09
for the partition. Only the partition runs send the nodes' traffic through the proxy, and we did not find where their time is lost.
With 1,800 boxes and unconfined workers, single runs under the earlier scheduler gave 0.932, 0.926, 0.933 and 0.901.

## Slow or dead

| Before | Now |
| --- | --- |
| Three slow nodes in 60 s switched five rules for all workers, and could suspend all grants. | Each worker's timeout is three times its own recent delay, from 1.5 to 5 s. Workers wait for each other as long as the leader waits for the slowest. |
| A new leader waited 50 µs longer for each box. | It waits while first links keep arriving. |
| A follower waited 10 µs longer for each box. | It waits for twice the leader's recent delay, or twice its own time for a snapshot. |

## A failed worker

A lease's deadline is already the last instant at which its update can count, so a move needs no new deadline and no new ticket. The
leader sends the grant again with another address, which an earlier agent ignores as a duplicate. A new message would have closed that
agent's connection.

An update that is sent again has no slice, because its slot was released at its last byte. Asking the leader for one would cost a round
trip and a place in the scheduler. It takes only what the box's slices leave idle instead. The box does not ask first whether the lost
answer was a receipt: that is rare, and the repetition then costs one refused sum.

With the agents of `d384105`, which do not send again, 960 boxes through a partition of 300 s had 98.2% of their leases acknowledged
and kept every promise.

## A grant's commit time

The leader stamps each frame with the wall time at which it proposed the batch. A batch that is proposed after a cut cannot commit, so
the checker needs no allowance beyond the declared clock skew. A stamp after the commit would have needed one, because a member can apply
an entry that was replicated just before the cut.
