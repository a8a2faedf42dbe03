# The quorum on narrow links

## Problem

At full size, two survivors of a zone's loss [lost their quorum again and again](full-size.md#three-machines-and-nine). etcd shares a link with the transfers, and each reaction
to its silence added load: a leader discarded its state, followers took over, supervisors began cold starts, copies got spares, and boxes left their gateways.

`benchmarks/narrow_links.py` shows that on one machine: three nodes with 10 Mbit/s and a queue of 1 s each way, 240 boxes behind 10 gateways, and a killed leader. The load exceeds
what two such links carry, so the share is broken in every run. A router is needed between the namespaces, because behind a bridge a sender's kernel sees the queue and holds back.
At 40 Mbit/s the receive windows kept the queue at 0.28 s, and nothing failed.

## Results

Each row is one run on two cores of a busy machine. Lags are in workload seconds, at a time scale of 5. Every run that finished kept the other promises that it evaluated.

| Code | New leaders beside the kill's | etcd members' losses of a leader | Inbound queue at 90% and at most, s | Updates a second | Lag: median and longest | Repair, real s |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`5e87c7f4`) | 2 | 13 | 0.79; 1.01 | 3.3 | 327; 634 | 141 |
| The same again | The benchmark failed. Members reported no quorum 17 times. | | | | | |
| With all changes but the budget | The benchmark failed. | | | | | |
| With the budget in workers | 1, while the gateways started | 0 | 0.16; 0.78 | 5.1 | 86; 344 | Unfinished |
| Also in coordinators | 0 | 0 | 0.11; 0.39 | 5.3 | 75; 581 | 135 |
| The same again | 0 | 4 | 0.17; 0.49 | 3.9 | 98; 355 | 137 |
| With the priority of fetches, and a shorter queue without a leader | 0 | 2 | 0.13; 0.40 | 5.6 | 56; 321 | 126 |

Killing etcd's leader counts as two losses. The failed runs probably got no status for 30 s, which the benchmark then needed to select its node.
The last row also has other changes of this release. Outbound queues still reached 0.6 to 0.9 s, and failovers on these links took 3 to 10 s, against 16 s before.

## The link budget

[Earlier limits](bugs/bug-K18-transfers-cost-the-quorum.md) came too late, or cost throughput. This one differs in three ways.

- **The signal is the round trip of a TCP handshake** with two other nodes. The kernels answer it, so a busy event loop does not count as a queue. Only a queue toward both is the node's own,
  so a hospital's busy link slows nothing.
- **The node limits both directions itself,** by `SO_MAX_PACING_RATE` and `TCP_WINDOW_CLAMP`. That covers old gateways and boxes. A rate is turned into a window, so a wrong one lengthens the queue by a bounded time.
- **The processes of a node share no memory.** Each accepts a longer queue the less it gets for a unit of weight, as in Google's Swift, so their rates converge to the ratio of their weights.

Two processes of one node received 12 sums, a repair, and from the sixth to the twelfth second a publication. One run of 18 s each, with the first version of the budget:

| Link; its buffer; TCP | Budget | Link used | Longest queue after the first 5 s | Drops | The publication's part, in its last 3 s |
| --- | --- | --- | --- | --- | --- |
| 15 Mbit/s; 1.5 s; Cubic | No | 100% | 1.51 s | 373 | 0% |
| | Yes | 100% | 0.16 s | 0 | 38% |
| 400 Mbit/s; 0.5 s; Cubic | No | 100% | 0.50 s | 830 | 0% |
| | Yes | 100% | 0.10 s | 0 | 48% |
| 100 Mbit/s; 1.5 s; BBR | No | 100% | 0.20 s | 0 | 25% |
| | Yes | 99% | 0.10 s | 0 | 42% |

With the final version, the publication got 46% at 15 Mbit/s, but 40%, 8% and 4% in three runs at 400 Mbit/s. The sums yield only to a sender that adds to the queue, and Cubic
probably grows a new connection slowly behind a standing one; without the budget it got 0%. Those runs used 69% to 75% of the link, as did one without the budget, on a busier host.

Without a bottleneck nothing was limited: 6.1 and 4.0 GB/s with the budget, and 5.3 and 5.1 without, which is within that host's noise. After congestion, a process that was
nearly idle needs up to 2 s, by calculation, to grow from the least rate to 250 MB/s.

The first burst still reached 0.86 s at 15 Mbit/s, because TCP cannot take back a window. So limits stay on idle connections for 60 s, and the leader must outlast an election.

| Wrong guess | What happened |
| --- | --- |
| Only workers need the budget | Pulls and submissions through a coordinator filled the queue, and a sender that yields to delay loses to one that does not. |
| Only a round's last order is a publication | It waits for additions that earlier orders started. One took 97 s to add its sums, so those have its priority too, also at the holder. |

| Not built | Why |
| --- | --- |
| A limit at each sender, by its own connection's delay | A gateway cannot tell the centre's queue from its hospital's, and boxes would stay unlimited. |
| A table in shared memory | Its weights would be exact, but it needs a file on a disk that may stall, or a descriptor in every process. |
| A fixed delay before repairs | A repair has a quarter of a sum's weight on a full link, and costs nothing on an idle one. A delay would leave one copy for longer in both cases. |

A shallow buffer drops packets without a delay, and the budget does not see that. Short transfers inside a control connection are not limited either.

## Another program's queue

A sender that yields to delay loses to one that does not. So a process suspends its limit if round trips stay above 0.2 s, which no target explains, for one round trip and 1 s after it has reached its least rate and halved its throughput.
All processes resume at the least rate every 42 s of wall time, since each would otherwise be another program to the rest. They also resume after 2 s of a silent leader.

Three nodes had 100 Mbit/s with a buffer of 0.5 s, and a Cubic flow into each. Eight boxes sent updates of 2 MB for 180 s, on one core of a busy machine.

| | No budget | The budget | With the suspension |
| --- | --- | --- | --- |
| Receipts in each run | 82, 85 | 28, 23, 23 | 73, 70, 67 |

With a buffer of 0.3 s and 120 s, release 0.5.0 had 59 receipts, and 8 in a run that lost its leader. The budget had 24, and with the suspension 45.

A first version had 20. It resumed every 21 s, and whenever the leader was silent at all, which lost packets caused every few seconds.
A queue under 0.2 s is not recognized. The least round trip then includes most of it, but that case was not measured.

One process can mistake another of its node for such a program. In `benchmarks/narrow_links.py`, a worker's 80 connections exceeded 0.2 s with their least windows alone. It kept its limit, but its node's coordinator suspended its own at least three times in each of two runs.
Both had 4 etcd members' losses of a leader and no further new leader, against 2 and 8 without the suspension. They had 6.0 and 5.9 updates a second, against 6.4 and 6.2; those sides also differ in [the spread](sum-bursts.md).

## The leader

etcd's election timeout stays at 400 ms. Its guide asks for ten round trips, but it cannot change while etcd runs, and a failover takes up to twice that timeout. At 600 ms, a paused node that leads
both would take 1.2 s for etcd's election, 0.15 s for a hedge and 0.6 s for the takeover, which leaves nothing of the 2 s. That is arithmetic, not a run. So an election of etcd now costs only its own time:

- A leader repeats its fenced append for 10 s. After 1.5 s without a quorum it answers `no_quorum`, but keeps its state and its links. It then restarts its workers' timeouts.
- A follower probes the leader's port before every takeover. A closed port adds no delay. Otherwise it waits 0.5 s after a slow read, and up to 3 s while the leader completes handshakes.
- A supervisor gives a voter 5 s for a second check. With 1 s, a slow link made members look stopped, and two survivors asked for a recovery.
- Members defragment in turns, and only while all of them vote.

`lomara bench faults --seconds 90 --seed 1 --fault kill:leader --fault pause:leader` had 11 faults, and a longest gap in grants of 1.46 s before and 1.44 s after, in one run each.
By the rules, a machine that vanishes costs up to 0.3 s more for its probe, a paused one that led etcd 0.5 s, and either up to 2.5 s while reads stay slow.

## Boxes

A gateway's new session closed its boxes' connections, and each box then tried that gateway last. It now tries it first. A gateway keeps its boxes for as long as a majority reports no leader,
and a leader that answers a probe counts like a failover. The centre's workers limit the rate of fallbacks, because only they can limit an old agent's.

## Independent tests

A tester, a model, ran three nodes in network namespaces on a busy machine, and compared them with `3d11bf60`. Each figure is from one run.

| Case | Before | After |
| --- | --- | --- |
| Longest gap in grants, when a node that leads both etcd and the log vanishes or is cut off, 7 times | 1.00 to 1.72 s | 1.32 to 1.82 s |
| Receipts of 2 MB updates in 330 s, with another program's Cubic flow into each node, at 100 Mbit/s and a buffer of 0.5 s | 184 | 109 |
| The same in 120 s with a buffer of 0.3 s, from boxes that abandon a transfer after 5 s | 41 | 1 |
| The same with that program's bursts of 3 MB | 96 | 93 |

A least rate that does not decay, a sixteenth of the greatest peak, gave 84 receipts in the second case, so it was dropped.

Three databases of 1.2 GB, with 0.45 GB in use, were defragmented in turns. Two members failed their checks meanwhile, and none was stopped. The leader stayed, and the longest gap in grants was 3.0 s.

Seed 17 of [16.47](bugs/bug-16.47-asynchronous-round-leases-no-partners.md) fails without either the scheduler's fix or the seeded gateway's directory, so both were needed.
