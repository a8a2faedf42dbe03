# The leader's cost per lease

## Problem

With 120,000 boxes and 140 tasks, the leader took 55 workload seconds to fill the fleet, 85 to refill it
after 40% reconnected and 40 after a failover, which broke the first window's share (`scale.md`).
`benchmarks/leader_cost.py` reproduces all three on four cores. Its boxes and workers are the
simulator's, in real time, behind 84 production links.

Every figure here is from one shared AMD EPYC virtual machine at a load average of 11 to 53. A loop of
pure arithmetic took 140 to 300 ms there from one second to the next, so CPU time itself varies by 2x, and
a difference between two single runs is weak evidence. Times are real seconds, at a time scale of 1.25.

## What the profile showed

We expected one large cost outside the scheduler. There were three structural ones, and the rest is flat.

- **The leader waited for etcd.** It made at most 1,000 decisions and then appended, so it used 61 to 89%
  of its core during a fill.
- **Frames and batches cost as much as leases.** Every worker sent a frame up to every 20 ms, and at
  once for a sum. Each woke the planner, and most plans caused an append and a frame to many workers. At
  under 1,000 leases a second the leader already used about 60% of its core.
- **A new leader visited every box first.** A follower never drains the scheduler's queue of changed
  boxes, so it takes over with all 120,000 in it, nearly all full. One plan examines 500 boxes without a grant,
  each batch had one plan, and newly freed boxes waited behind those 240 batches. Grants stayed under the 3,000
  leases that ended each second for 8 to 20 s, and a leader at 90% then caught up slowly. That is the
  failover's refill: the outage itself frees only about 5% of the slots.

## Result

Three alternating runs of each, the last with `--fault pause`:

| | `e65c2d8` | `950fe1c` |
| --- | --- | --- |
| Fill to 95%, s | 36.1, 29.6, 29.4 | 27.0, 24.8, 20.4 |
| Refill to 95% after the reconnection, s | 30.5, 20.2, 27.4 | 14.3, 13.9, 15.7 |
| Refill after the failover, s | 33.0, 25.0, 19.6 | 7.1, 11.6, 8.7 |
| Idle seconds of the mean slot, in all | 34.4, 28.1, 27.2 | 23.6, 22.1, 18.2 |
| The leader's CPU per lease, µs | 208, 197, 212 | 143, 164, 154 |

The aim was half of each, and only the failover clearly met it. In the second run of `950fe1c` the fleet
was at 98.0% before the failover, so its refill had a lower target than the others'. A run of `dc75d08`, one commit
earlier and with timers around the leader's steps, took 17.5 s for that refill.

Three earlier pairs, without the huge pages (`e8032f0`), gained less: 210, 203 and 210 against 184, 188 and 189 µs;
fills of 39.4, 33.5 and 33.8 against 24.1, 31.9 and 30.2 s; reconnections of 26.5, 21.8 and 29.3 against 18.7,
16.9 and 17.0 s; failovers of 31.2, 22.2 and 33.2 against 17.7, 13.3 and 19.8 s.

## Each change

| Change | Its own gain | Kept |
| --- | --- | --- |
| Grant during the append, in steps of 20 ms | The leader is at 99% during a fill. One run each: fill 25.5 to 14.0 s, reconnection 25.0 to 17.3 s, but the failover 16.5 to **25.4** s. That fill was the machine's luck: no later one was under 19.9 s. | Yes |
| Start a step's 20 ms at its first grant | The solver had used the whole step, which left one grant for each. With the next change, the failover took 10.0 s. | Yes |
| Pace the links and the batches of a cluster with over 16 workers | One run each: the leader at 2,000 to 3,000 leases a second went from 49-88% to 28-56% of its core. A freed slot waits longer: the fleet is 99.7 to 99.8% full instead of 99.9. | Yes |
| Steps for the solver alone during an append | The submissions took 12.3 s, against 4.1 to 9.0 s without. Each restarts the solver, and waits for three commits behind it. | No |
| One CPU budget for reports and for those steps | With appends of 200 ms the fleet drained while the leader was half idle. Steps are counted apart now. | No |
| A step reads `perf_counter`, not `thread_time` | 0.08 against 0.7 µs a grant. | Yes |
| Hints for a round of many small sums are rarer | Making and encoding hints was up to about 10% of the leader. The gain was not isolated, and the publish lag was not measured. | Yes |
| Huge pages for a heap over 256 MiB | Two followers replayed one log in 24.3 s with and 27.1 s without. Collapsing cost 2.5 s more in another thread, mostly while the heap grew. Two simulations at once: 21.3 s against 25.0 and 26.3. | Yes |
| `PYTHONMALLOC=malloc` with glibc's huge pages | 30.2 s in that simulation. | No |
| Leases share their tuple of base versions | 607,000 instead of 847,000 objects for the collection after a fill, but 0.32 against 0.33 s. | No: `950fe1c` was reverted |
| Look up a job's terms once for each batch | 3.9 against 2.3 µs a grant: worse. | No |

py-spy misled twice. Without pausing the process it lost a third of the stacks' roots, and with pausing it
halved the leader's speed and blamed system calls. A sampler on `SIGALRM` inside the process was usable.

## What remains

- The scheduler was 53% of a fill, and no function outside it is over 3%. Each submission restarted the
  entitlement's census; since `b729467` it extends it, and a follower drops full boxes from its queue.
  While 140 tasks arrive, the scheduler went from 6,523 (6,412-6,622) to 14,089 (13,681-15,015) decisions a second.
- Young collections pause a coordinator for 130 to 340 ms, and once took 849 ms at a takeover. Their trigger
  counts allocations less frees, so under churn they find the objects of every running lease. Collecting
  on a timer would promote the cycles of open connections to a generation that is never collected. Not tried.
- An idle leader of 84 workers still uses about 20% of a core, much of it for 840 frames a second each way.

## The mass rejoin

A takeover at this size waits 1.7 s, and the new leader then needs 1 to 2 s for its indexes and 84 links.
In 2 of 8 runs of the benchmark before the change, 25 and 32 workers were without a leader for 4 s, and
would have closed their boxes' connections. In 9 runs after it none was, although grants stopped for up to 4.5 s.

| Option | Outcome |
| --- | --- |
| A timeout that grows with the fleet | Not built again. A worker that is really cut off would hold its boxes as long. |
| A follower with a quorum reports a stalled log to probing workers | Kept. A cut-off worker gets no report, at any size, and a worker or coordinator of the last release behaves as before. |

The first version went on reporting for 1 s after the follower had lost its own quorum, which the test of
the cut-off worker found. The benchmark pauses the leader instead of partitioning it, and its workers share
one core, so the real run's 7 s were not reproduced. A worker now holds for about 10 s at that size, by arithmetic.

## With 120,000 real boxes

In the one-machine run of `scale.md`, the leader filled 95% of the slots in 22 s and used 0.5 to 1.0 of its
core. It was not the limit. One run of the benchmark at `c5df087`, on four cores of the shared machine, gave a
fill of 14.4 s, a reconnection of 8.5 s, a failover of 9.4 s and 142 µs a lease. That failover is twice as long as
the 4.2 s of `eaf710d` on a quieter machine, and was not repeated.

The router now computes its load bound once for each search; its own gain was not measured. Young
collections still paused a coordinator for up to 0.40 s, seven times over 0.08 s in a rehearsal of seven minutes.
A status request visits every blob, so the benchmark's progress lines ask for one only when they print it.

## The rules for an overload

These rules (`scale.md`) were expected to cost nothing. Runs of the benchmark on four cores of the shared machine, at a
load average of 25 to 44, showed otherwise. The first four alternated.

| | `e10cdcd` | `052d17b` | `3c995e3` |
| --- | --- | --- | --- |
| Fill to 95%, s | 18.6, 16.5 | 25.6, 21.6 | 18.0 |
| Refill after the reconnection, s | 11.8, 12.1 | 15.1, 12.5 | 11.2 |
| Refill after the failover, s | 32.5, 15.1 | 21.5, 7.0 | 15.6 |
| The leader's CPU per lease, µs | 157, 149 | 172, 156 | 148 |
| A plan without leasing, for 45 workers and 140 jobs, µs | 156 | 211 | 150 |

Each plan computed every worker's silence three times, and asked for the overload once for each job. It now does each
once. The cost per lease is thus what it was, and nothing else was tried.
