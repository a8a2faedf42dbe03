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
which makes 23.4 updates a second and 6,907 Mbit/s without limits:

| Limit | Result | Worst shares of the 14 tasks |
| --- | --- | --- |
| `--server-leases-per-second 6` | 6.00 updates a second | 0.25 to 0.26 |
| `--server-mbps 2000` | 2,001 Mbit/s | 0.29 |
| `--server-spool-gb 60` | 7.8 updates a second | 0.31, and 0.37 for the two exempt tasks of 2 MB |

## What failed on real workers

The simulator made the design look finished. Real workers collapsed in five ways. These are single runs on a shared machine unless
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

A larger fleet is a different overload from more leases. By our estimate of 50 µs for a heartbeat and 4 ms for a handshake, heartbeats and
the reconnections of dropouts are a fifth of the cost of a consortium box with small updates. They do not fall when the box gets
fewer leases. `--load-factor` therefore shortens the leases and rounds of a fixed fleet.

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
