# Scale

## Problem

The simulator gives the leader unlimited CPU and the servers unlimited bandwidth, and one machine
cannot carry the consortium's traffic. These runs used separate AMD EPYC virtual machines, Python 3.11
with OpenSSL 3.6, and mutual TLS. Their network is tunnelled and uses the nodes' own cores, and their
processors differ by up to 2x. Each figure is from one run. Most attempts followed several changes at
once, so no change's own gain is known. `docs/performance.md` has the current figures.

## Power loss

A killed process leaves the page cache intact, so no local campaign can show a missing fsync. At
`e3acf82`, three servers under 600 boxes lost power singly (twice) and all together, were partitioned
both ways and one way, and one was destroyed and replaced with an empty disk. None of 25,646
acknowledged updates was lost or doubled.

The share promise broke, at 0.877, and not through the faults: the window was the first one. The 14
submissions took about 3 s, the first tasks took every slot, and 187 of their leases were later
preempted at ages of 36 to 175 s. The simulator had submitted all tasks in one instant, which no real
cluster does. `6da64eb` changed the scheduler for staggered arrivals.

## Scale-out

Aggregators of 2 cores took 299, 701, 1,323 and 2,329 MB/s at 3, 6, 12 and 24, with node faults. That
is 97% of linear from 3, but the run with 3 has the least throughput per node and a later commit. From
6 it is 83%, which is the safer reading.

The first run with 3 was void. On the saturated cluster the observer fell behind retention and could
not read manifests; its share was 0.885 too. The repeat kept 25 versions instead of 10.

## Agreement with the simulator

On one overloaded machine, 12,000 boxes had published 38% less than the simulation (`baseline.md`).
With three 8-core servers of their own (`085ca03`) they published 49,421 updates an hour, 1.3% under
the 50,062 simulated at about that commit. So the gap was CPU starvation, not the model.

## Headroom: 120,000 boxes and 140 tasks

`headroom --size-scale 0.002 --time-scale 1.25`. The target is 2,500 updates a second, and work again
within 60 s after 40% of the boxes reconnect.

| Attempt | Result | Cause | Change |
| --- | --- | --- | --- |
| 1, 36 workers | 400 updates a second. The leader lost its epoch. | 63% of the leader's time was in placement, and single plans took over 1 s. | Faster placement in bounded steps (`6da64eb`). Workers' reports share frames (`dc34e47`). |
| 2 | 1,700 a second. The reconnection took 36 s. The leader lost its epoch in bursts. | Routing sent one worker four times the leases that it can serve: about 45 a second beside 3,300 control connections. | A CPU budget for each log batch, a lower routing threshold, and rarer merge hints (`25c9836`). |
| 3, 84 workers | 2,600 to 3,300 a second, then a congestion collapse after the reconnection. | Boxes gave up on `Welcome` after 3 s and joined again. The leader took one small frame for each loop iteration, so its backlog never drained. | Both changed (`3237512`). |
| 4 | Every worker's session expired while the fleet filled, and the leader did not recover. | Every job counted as starving, so each decision took the scheduler's slow path. Each new session then scanned every lease. | No slow path during a large fill (`fdbbf9d`). Sessions survive a leader's backlog (`fec984c`). |
| 5, 84 workers (`21be43a`) | 2,660 a second over the whole run, through node faults. Boxes online 31 s after the disconnection, and slots full after 54 s. No unplanned leader change. **Share 0.850** in the first window. | Filling 240,000 slots takes about 60 workload seconds on the leader's one core: a tenth of the window. | None. |

In three of three runs, the leader also stalled for 5 to 8 s just after the submissions. That ended
with `1cde232`, which in turn brought the slow fill of attempt 4 (`scheduling-costs.md`).

The slow fill reproduces on one machine with real coordinators, 84 mock workers that only take grants,
and real submissions: 52 and 54 s. We had blamed the cost of a grant, but that was about 13 s of it. The
first task's pass left every box idle, and each later job then searched all of them by itself.

| Change | Real seconds to fill 95% of 240,000 slots |
| --- | --- |
| When the jobs change, each idle box is visited once for all of them | 28 |
| Planning again until the batch's CPU budget is used, instead of appending: not kept | 48 alone, and 27 with the above. The submissions took longer, because each restarts the solver. |

Attempt 6 (`9fb6aa1`) had that change and a new scheduler, and gained nothing: 55 workload s to fill, and a share
of 0.843. A second cluster of the same shape filled in under 40 s, so the leader's processor matters as much.
Filling is not the only loss: the leader is at 95% of its core while it refills, which took 85 s after the
disconnection and 40 s after a failover. The share at this size needs a cheaper lease on the
leader, or cells with a leader each.

That attempt partitioned the leader. Workers found its successor after 4 to 7 s, past the 4 s at which
they shed their boxes, and most of the fleet rejoined. We tried a shedding delay that grows with the
fleet, but in its one trial the failover took under 4 s, so the trial showed nothing and it was not kept.

Attempts 3 and 4 failed in the same way: a timeout treated a slow leader as a lost peer, and the
recovery cost the leader more than the original work.

## Headroom on one machine

The aim was the same run on one 32-core machine, which allows about 10 ms of CPU for a lease on both sides. It was
missed. All figures are single runs with Python 3.13 and OpenSSL 3.6.5. The small ones had 8 cores of a machine
whose other load changed their cost by about 20%, so few changes have a gain of their own.

`headroom --fleet-scale 0.12 --size-scale 0.002 --time-scale 1.25`, workers and fleet together:

| | Cores | Leases a second | ms a lease |
| --- | --- | --- | --- |
| `f4177bf` | 6.6, saturated | 290 | 23 |
| `c5df087` | 3.7 | 349 | 10.7 |

We had expected 0.8 ms for a handshake and 0.4 for training, as measured in a loop. Here everything is cold: following
one pointer in a large Python list took 0.5 to 1 µs, and a new connection cost 4 to 5 ms in all. So the changes remove
wake-ups and connections.

| Change | Evidence | Kept |
| --- | --- | --- |
| `IP_BIND_ADDRESS_NO_PORT` for a source address | At 18,000 boxes the fleet's system time fell from 1.7-2.1 cores to 0.5. `bind` had searched a nearly full range of ports. | Yes |
| Control connections without aiohttp | See `box-agent.md`. | Yes |
| Events in batches, by pausing the loop | In one run, switched live: fleet 2.7 cores without, 2.0 at 0.05 s and 1.8 at 0.1 s; workers 3.4 without, 2.8 at 0.02 s and at 0.05 s. | Yes: 0.08 and 0.05 s |
| Bursts of 256 KiB, and training in batches | With both, the fleet went from 3.0 cores to 2.6. | Yes |
| Light leases on the home worker, with a third idle connection and a longer wait for a sum | Handshakes fell from 15-17% of the samples to 4% in workers and 8% in the fleet, but sums had 2.7 updates instead of about 7. The first totals were equal within the noise, and the two routings never ran on the same workload. | Yes, see below |
| Caching the time that a sum waits for | 6.8 and then 8.8% of a worker: nothing. | No |
| Skipping a light sum's queue until its flush time | Polling the queues had been 10% of a worker. Not measured afterward. | Yes |
| Heartbeats every 8 s in a large fleet | 12.4 to 10.6 ms a lease at 18,000 boxes, with the threshold lowered for the test. A vanished box is noticed after 24.5 s. | Yes |
| Huge pages for workers and shards | No change, and twice the resident memory. | No |

At `--size-scale 0.002`, uploads that wait under their low-water mark held 2.6 GB of socket memory for 18,000
boxes. The whole fleet would pass the kernel's 12 GB, so the full runs used 0.0005.

| Attempt, 120,000 boxes | Result | Cause | Change |
| --- | --- | --- | --- |
| 1, 24 cores, time scale 0.85 | The leader fell at about 145 s, and every box was shed. The machine then ran out of thread IDs. | The partition proxy has two threads a connection, and carried etcd's traffic beside that of 45 workers. | Separate aggregators bypass it (`42139bf`). |
| 2, time scale 1.25, 32 shards (`c6f7747`) | Saturated at about 1,900 receipts a second. A shard failed at the disconnection. | A silent dropout duplicates its descriptors, and 3,750 boxes then need over 20,000. | 42 shards. |
| 3, time scale 1, 640 s (`c6f7747`) | Below. | | |

Attempt 3 is the command in `docs/workloads.md`. The machine was saturated from about 120 s on.

| | Result |
| --- | --- |
| Receipts a second | 1,430 over the 640 s, and 2,100 from 160 to 180 s |
| `worst_share` | 0.916, kept for all 140 tasks; `worst_useful_share` 0.564 |
| After the disconnection | 95% of the slots in use after 61 s, and 99% after 72 s |
| Leader kill, aggregator kill, partition | No unplanned leader change in the 640 s, and no mass rejoin. The longest lease gap was 2.9 s. |
| Publish lag of the recorded versions; ack latency | p50 28 s, max 279 s; p50 13 s, p99 112 s |
| Capacity, minimum, cut-off minority | Kept, over 1,380,802 leases |
| Exactly once, gapless versions | **Not verified** |

The run did not finish. After the 140 cancellations all three coordinators stayed at a whole core, and the driver's requests
became slow. When the machine had to be freed, the driver had recorded 225 versions with 159 more in its queue, and
14 of 140 pending lists. We stopped the cluster, and took the driver's history from its memory with a debugger. `lomara verify` takes
83 s on it, and reports both promises as broken: 671,903 receipts are in no recorded version, and 311 reads are of versions after
their task's last recorded one. The missing lines explain such reports, but cannot show that nothing was lost.

What failed, and what to try next:

- **Merges starve on saturated workers.** Requests between workers ran into their 2 s timeout, and a merger that
  then fetches every sum adds to the load. Light routing makes this worse, because each of the nine nodes holds small sums of every job. From 120 s
  on the workers took 15 to 16 cores, against 10 to 13 before the first round. Whether routing by job would have done better at this size is not known.
- **A cancelled job scans its leases at every step of the clock,** until it finds one whose update may still come. The limited drain
  left 226,000 vanished leases to scan. This is read from the code; the stalled coordinators were not profiled.
- **The limited drain also leaves uploaded leases open.** In a saturated rehearsal with 28,800 boxes, one task had not published 30 s after its
  cancellation, and the checker reported it. Its round was not due yet, which fits this cause. With `--drain-seconds` the driver now waits until the round is due.
- **The largest time scale that fits was not found.** It is under 1. A time scale of 0.7 would need a run of about 20 minutes.

## The stall after the cancellations, and merges under overload

Attempt 3's etcd directory still held its last snapshot and 1,047 later batches, which is a better reproduction than any benchmark.

### The stall

The guess above was right. In a profile of their replay, `_is_drained` took 87%. One step of the clock then outlasted the clock's resolution of 4 ms, so
the leader made another step before each frame, and a batch's 80 ms of CPU admitted about one frame. The log has 260 frames a second in the
drain, and about 1 after the cancellations, so finished merges waited in the links.

Each cancelled job now keeps the boxes that its last scan expected an update from, and scans again only when none is left. The replay went from
40.5 to 2.2 s of CPU, with the same final state. The first patch remembered one box, and would have scanned the offline boxes' leases again whenever that
box finished. A count in the state was not built: it would change the snapshot.

On the same state, with 115,000 blobs:

| Step of the leader | ms | Change |
| --- | --- | --- |
| A clock step after the fix; a plan of the merges | 0.05; 0.11 | |
| A repair scan with a node down, twice a second | 75 to 99 | 32 to 34: it stops when every node has its limit of copies. The rest is the search for missing copies. |
| A status request; one node's inventory; a snapshot, on a follower | 104; 43; 501 | None |

Pausing and finishing visit no lease at a clock step. A seal, a split and a deletion visit their own job's leases once.

### The publish lag

The 279 s were only those of the recorded versions. In the snapshot, rounds that were due at 268 s were unpublished at 800 s. We expected
merges that wait behind uploads. The logs showed two feedback loops instead.

- **Rival mergers.** A saturated worker is often silent for 1.5 s, so its merges moved, and it continued them too. Each merger excludes the nodes
  that time out, so the two assign sums differently and replace each other's subtotals. One round had six mergers in eight minutes. The run
  logged 1,289 missing subtotals.
- **Repeated fetches.** A merger that has excluded nodes fetches their sums, 32 at once, each on a new connection with 1 s to answer. When that failed, the
  leader ordered the merge elsewhere 0.2 s later, for all jobs at once.

The small runs are the documented command with `--fleet-scale 0.08 --time-scale 2 --aggregators 6 --workers 1 --shards 6 --reserved-cores 1` on five
cores of the shared machine. A worker has seven times as many merges as in the full run, and far too little CPU. They are single runs, and other work
changed the speed of the cores, so only the large differences count. Runs 4 to 7 ran at the same time, and were stopped in the drain if it was not over.

| Run | Change | Versions by about 635 s | Failed merges | After the boxes left |
| --- | --- | --- | --- | --- |
| 1 | Only the fix of the stall | 133 | 3,821 | **No version for about 80 real s.** 50 tasks missed the driver's timeout, which the checker reports as promise 1. |
| 2 | In an overload: no move for silence, two merges a worker, a fifth of the hints | 47 | 456 | Most published within 25 s. Every safety promise kept. |
| 3 | Grants are also suspended (`73b4408`) | 104 | 437 | Within 15 s. Every safety promise kept. |
| 4 | `052d17b` | 124 | 404 | Within 15 s |
| 5 | 4, with `PEER_TIMEOUT_SECONDS` and `MIN_RESPONSE_SECONDS` at 10 s | **266** | 144 | Within 15 s |
| 6 | 4, with at most 8 fetches of sums at once | 130 | 133 | |
| 7 | 4, with only `PEER_TIMEOUT_SECONDS` at 10 s | 121 | 280 | |

So the leader's rules end the overload that sustained itself, but did not raise the versions under load in these runs. The three rules of run 2 were not measured apart.

The suspension is deliberately late, because it costs share, and a lease's cost comes a minute or more after its grant. In run 3 it lasted 23 s in all. In run 4 it
halved the running leases, and the versions then went from 124 to 362 in 32 real seconds, during which the drain also began. A limit for each late job was not built: its
slots would go to the other jobs, and the scheduler would preempt for it.

Run 5 names what is left: the workers' timeouts take a slow peer for a dead one. Raising them for good would slow every failover. The next step is to send the
leader's overload state in the directory, and raise both only while it holds.

### Attempt 4

The documented command at `052d17b`, whose figures are in `figures-d384105.md`. The four small runs above started on other cores when one task was
still waiting for its last round.

| | Attempt 3 | Attempt 4 |
| --- | --- | --- |
| Versions at about 400 s; at 630 s; in all | 175; 304; at least 384 | 267; 311; 589 |
| Missing subtotals; failed merges | 1,289; 415 | 81; 189 |
| Coordinators after the cancellations | 2.9 cores until they were stopped | 0.35 cores within a minute |
| Receipts a second; refill to 95% | 1,430; 61 s | 1,525; 38 s |

| Rounds due | Publish lag p50, max, s |
| --- | --- |
| Before the disconnection at 240 s | 3.3, 5.9 |
| 240 to 420 s | 26, 124 |
| 420 to 500 s, with an aggregator down | 28, 249 |
| 500 to 720 s, after the partition | 123, 194 |

The last period is the second loop again, and it is worse than in attempt 3, which published about 80 versions from 520 to 630 s, against one. Whether the limit of two merges
contributes is not known. Grants were suspended only for 5 s, from 723 s on, when the rounds that were due at 600 s had become a whole round late. So that rule came too
late to help this run. An earlier threshold was not tried.

The checker reports promise 5 as broken, for 3 leases that arrived 2.06 to 2.09 s after the cut. The cut-off leader's last 22 grants arrived together, from 502.19 s on, in 19 shards, after
a second without any. All 22 filled slots that became free from 498.0 to 498.5 s. The cut was at 500.50 s, and the leader stepped down at 502.03 s, when
an append had timed out after 1.5 s. It sends orders only after a commit. This fits one worker that stalled for over 3 s, but the history names no worker, and etcd no longer had those batches.
The checker's allowance of 2 s was left as it is. A grant that carried its commit time would let it judge this as it does a version.

## Large updates

| Run | Result | Cause | Change |
| --- | --- | --- | --- |
| 960 boxes at full size, 6 aggregators of 8 cores (`8476cc8`); stopped at 520 s, not verified | About 27% CPU. Publish lag of 1.7 to 4.8 s for 100 to 200 MB, and once 12.5 s. | A new leader moved a merge away from its running total. | Assignments survive a failover (`e226258`). |
| 12,000 boxes at half size, 56 aggregators of 3 cores (`f553c68`); stopped at 570 s | Publish lag of up to 185 s. | The merging worker received every sum of its job. Sending second copies to that worker had saved CPU on three nodes (`group-commit.md`), and made it the bottleneck on 56. | The nodes that hold a backlog add it and send subtotals, and second copies are spread (`069827f`). |
| The same with that change; stopped at 480 s | Publish lag of up to 128 s. The run was shorter, so this shows no gain. | The machines were at 60 to 78% CPU with about 4 GB/s offered, their 24 GB disks were nearly full, and holders timed out reading sums. | None. Half size is past these machines' limit, so the first diagnosis is unconfirmed. |
| 12,000 boxes at quarter size on the same aggregators, 900 s with node faults (`069827f`) | About 231 updates a second. Of 84 versions, 83 had a lag under 15 s and one had 52.9 s. A lost machine took 2 of 56 history shards. | Not established. That version was due as the killed aggregator returned. | None. |

The spool is reserved at the grant, and the first run used 45 GB of the 120 GB that it reserved.
Reserving by expected overlap was considered and not built.

12,000 boxes were not yet run at full size. A 2-core machine saturates near 100 MB/s of ingest, so 8.9 GB/s
needs about 180 busy cores for the aggregators alone, and 1.5 TB of reserved spool.

## A merge on every holder

### The limits of these machines

Plain TCP between idle 4-core machines, each sending and receiving at once, in MB/s each way:

| Peers | Connections to each | Per machine | Cores used |
| --- | --- | --- | --- |
| 1 | 1 | 59 to 233, median 114 | 1.2 |
| 1 | 6 | 114 to 351, median 175 | 1.9 |
| 9 | 1 | 225 to 373, median 330 | 2.2 |

Their disks wrote 0.6 to 1.3 GB/s and read 1.6 to 4.5 GB/s, so the earlier blame on the disks' speed was
wrong. Between loaded aggregators, one connection carried 20 to 115 MB/s. At full size the busiest job
makes about 1 GB/s of sums on 30 workers, because a worker of this speed finds only two or three
updates for a sum. No single merger can receive that.

### Reproducing the lag

A tenth of the fleet at full size on 10 aggregators (`9ae4dd6`) showed the earlier failure: the version
whose merger had been killed and had returned was 59.5 s late, and every other under 10 s. The mergers'
logs had eight `no subtotal: TimeoutError`. A merger could barely keep up, so a move of the job gave its
successor a backlog. The holders then read and added that backlog only when asked, two at a time, and
each timeout made the merger fetch the same sums one by one. The quarter-size run's logs were not
kept, so that this was its cause too is an inference.

A second fault showed in a replay of the consortium's leases through the router alone. A new leader
took every worker for idle, and gave the first of each job's rank a second full load.

### Options

| Option | Outcome |
| --- | --- |
| Subtotals on demand (`069827f`) | Removed. They start the work at the seal, and still send the merger one whole sum for each node. |
| A tree of subtotals | Not built. Its time is that of its slowest edge, at every level. |
| Holders compact their own sums | Not built. It needs a new log command, which a follower of the last release cannot replay. |
| Holders keep subtotals in memory, and the seal is a reduce-scatter by byte range | Kept. The leader's orders and the log are unchanged. A worker of the last release refuses the new requests, and the merger then fetches its sums. |

The rehearsals were at full size, with a leader kill and a kill of one merger, and were stopped after
the first round of the large jobs. They are single runs, and their worst lags are within each other's
noise, except the first.

| Change | Fleet; aggregators | Worst lags, s | Remark |
| --- | --- | --- | --- |
| None | 0.1; 10 of 4 cores | 59.5, 9.7, 8.8 | |
| The reduce-scatter, and the routing below | The same | 21.2, 10.1, 7.6 | One range for each holder, so three or four connections. |
| Ranges of a few MB; the merger prefetches the model; spare copies of the new model start early | 0.2; 24 of 3 cores | 15.4, 8.9, 6.5 | 9.6 s of the worst was the store. Racing copies only divide the sender's bandwidth, and were removed. |
| The model is stored in stripes; the merger adds no range | 0.15; 18 of 3 cores | 13.9, 8.7, 6.2 | 8.9 s of the worst was the store. |

We guessed that one connection was limited by its congestion window, so that eight would be several
times faster. In 18 loaded pairs, 100 MB took a median of 1.8 s on one and 1.4 s on eight, and eight
were faster in 13. The limit is mostly the pair's, and it persists: the slowest pair took over 3 s both
times. So a new model now goes to the node that took its last copy fastest. That change's own gain was
not measured.

On three nodes one worker still adds every sum. `bench ingest --insecure --seconds 4` on a busy machine,
alternately, in updates a second before and after: 348 (326-384) and 341 (335-343) at 2 MB x 32; 89
(88-89) and 85 (79-87) at 20 MB x 32; 4.1 (4.0-4.2) and 4.1 (3.3-5.1) at 200 MB x 8. A subtotal is
immutable, so each addition writes a new buffer, which may be the loss at 20 MB.

`lomara bench faults --seconds 200 --seed 5 --aggregators 8 --size-scale 20` kept every safety promise
with this merge, over 280 recomputed versions.

### Routing

Rendezvous hashing with bounded loads mixes the jobs once most workers are full. First fit gives a job
the least loaded worker when its own are full, and a new leader restores the loads from the open
leases. In the replay at full size on 140 workers, with a failover at 400 s:

| Router | Pairs of a job and a worker | Bytes of sums per byte of updates | Busiest worker after the failover, MB/s |
| --- | --- | --- | --- |
| Rendezvous | 281 | 0.41 | 177 |
| Rendezvous, without the failover | 290 | 0.45 | 104 |
| First fit, with restored loads | 121 | 0.35 | 108 |

Restoring from all 240,000 leases of the headroom run took over 1 s, so it uses a sample of 25,000.

### The full-size run

12,000 boxes at full size on 140 aggregators (`9fb6aa1`) kept every promise; `figures-d384105.md` has the
figures. Storing a model took at most 3.9 s in the ten slowest merges, so adding the subtotals is now the slow phase.

| Late version | Add, store, s | Observation |
| --- | --- | --- |
| 21.2 s | 16.8, 3.9 | The leader was partitioned 4 s after the seal. An earlier kill had moved the job, and the new leader gave it back to its first worker while the second continued, so two mergers reduced the same round at once. |
| 16.1 s | 11.7, 3.6 | No fault. |

347 ranges failed in the run, all on the 2 s timeout for connecting or for progress, although their
workers were alive: a reduction uses a connection for each pair of its workers at once. Each failure repeats a
whole range after all the others have ended. The next two sections treat both, on one machine.

Why throughput was 5.8% under the simulation is not isolated. The tasks arrived over 26 s, and the first
downloads were limited to about 11 GB/s by the fleet's machines.

The reservation peaked at 1.96 TB, and spool files and blobs took about 1.1 TB. The reservation at the
grant was left as it is: overcommitting needs a way to fail an upload midway, and 140 disks had room.

### Ranges on slow links

`benchmarks/reduction.py` runs the real reducer and TLS transport in network namespaces, behind token
buckets with short queues, and checks the total. `--busy-ms` lengthens each iteration of every event loop.
Five cores of a shared machine carried all workers. Two settings reproduced the failures. Without a
fault, every failure in these settings was a connect timeout, and none a stalled transfer:

- **Lossy:** `--model-mb 64 --mbps 200`, with 24 holders. All 600 connections open at once and overflow the
  queues, so some handshakes lose several packets in a row.
- **Busy:** `--queue-ms 200 --busy-ms 100`. uvloop's `sock_accept` always waits, so a worker accepted one
  connection per iteration: 64 waiting clients took 67 iterations, and now take 30.

Seconds for the total, and failed ranges, in single runs:

| Option | Lossy | Busy |
| --- | --- | --- |
| `8d62c57` | 13.8, 22 | 17.6, 4 |
| Only accepting every client that has a handshake slot | | 10.2, 0 |
| Only a queue of ranges: a failed one is repeated at once, after a check of the worker that failed | 11.6, 63 | 14.6, 8 |
| The queue, and a worker reads 16 sources at a time, starting after itself | 9.1, 15 | 12.7, 1 |
| The same with 8: kept | 6.1, 0 | 12.4, 0 |
| The same with 4 | 7.9, 0 | 16.7, 0 |
| With 8, and the accepts | | 12.0, 0 |

The queue alone made more ranges fail, and two checks under load then replaced live workers. The limit
costs time where a busy loop, not the link, is the bottleneck, because each connection moves 256 KiB per
iteration. The value 8 was not tried on separate machines.

| Alternately, three runs each | `8d62c57` | All changes |
| --- | --- | --- |
| Lossy | 18.6, 13.0, 23.2 s; 22 to 33 failures | 6.5, 7.0, 13.6 s; none |
| `--holders 12 --model-mb 200 --mbps 1000 --busy-ms 20` | 8.2, 7.7, 7.8 s; 27 to 30 failures | 5.7, 6.1, 5.6 s; none |

The timeouts are unchanged. With `--holders 12 --mbps 200 --queue-ms 100`, a paused holder was replaced
2.0 s after the first failed range instead of 2.7 s, and the total took 7.5 s instead of 8.2. With two
holders cut off from each other it took 4.7 s instead of 9.4. These are single runs.

A longer timeout, and a reducer that retries a source by itself, were not built: each adds 2 s to the
detection of a dead worker. A reducer that fails must add an empty range before it gets another, which
takes one that cannot reach a source out of the rotation. A dead source can hold all eight of a
reducer's slots for 2 s, which also delays other jobs' ranges.

### Two mergers

The log cannot say who is merging, because a follower of the last release could not replay a new command.
So a worker's hello lists its merges, in a trailing field that the last release ignores. That alone leaves
a race, since the preferred worker may connect first. A new leader therefore holds each round that it
inherited until a worker claims it, or all are connected or unresponsive (1.5 s).

In a real cluster of six aggregators through 14 leader faults, with each merge delayed by 3 s and each
leader made to prefer other workers, 22 of 89 rounds had two mergers before, and 0 of 82 after. These
models are small, so the lag was the same.

The second merger cost more than its traffic. Each merger took the sums with a copy on its own node, so the two
kept replacing each other's subtotals. Above three nodes, a node's sums no longer depend on the merger.
With `--holders 12 --mbps 200 --model-mb 64 --fault merger`, in single runs, the first merger took 23.5 s at
`8d62c57`, 12.5 s with the queue and the limit, and 5.0 and 5.3 s with this change too, against 5.2 s alone.

A merger that is silent for 1.5 s still gets a rival, and is not cancelled: it may be nearly done.

At `950fe1c`, the independent check's `merge` scenario (seed 21) found no violation in 30 faults and 435
versions, with a longest lag of 7.7 s. `bench faults --seconds 190 --seed 5 --aggregators 6 --size-scale 10
--fleet-scale 0.4` kept every safety promise through 28 faults, with three of its nodes on `8d62c57` until their
first restart after 110 s.

## The slowest receipts

About 0.07% of receipts took 8 to 30 s under faults. We suspected a lost verdict or a long backoff. The
`faults` workload takes boxes offline for 2 to 30 s, and a box that goes down just after its last byte gets
its receipt when it returns. At `8d62c57`:

| `lomara bench faults` | Receipts | Max, s | Max of boxes that stayed online, s |
| --- | --- | --- | --- |
| `--seconds 170 --seed 1`, with 43 kills, pauses and partitions of the leader, each up to 4 s | 12,430 | 28.2 | 4.4 |
| `--seconds 240 --seed 131`, all kinds | 15,533 | 30.6 | 11.8 |
| The same workload, with four pauses or partitions of the leader for 25 s | 12,720 | 19.2 | 1.7 |

In the second run 12 receipts (0.077%) took over 8 s across an outage of their box, and 12 more across a kill
of every node. The report now has `online_ack_latency_seconds`. By the code, a box whose home worker falls
silent between the commit and the receipt waits 12 to 16 s for its heartbeats; no run hit that interval.

## The lease gap

Several runs reported gaps of 10 to 13 workload seconds, one of them without any fault. A local run of
12,000 boxes reproduced 10.39 s, in the quiet time between the first fill and the end of the first
leases. The checker probed 32 of the gap's changes, and kept hitting the milliseconds between a
vanishing box's `lease_end` and its `box_down`. Probing every change gives 0.20 s, and the even spacing
that it now uses gives 0.67 s. The earlier histories were not kept, so their figures were not recomputed.

Through two kills, a partition and a pause of the leader of 12,000 boxes, on one machine at a load
average of up to 67, grants stopped for 1.23, 1.68, 1.00 and 1.40 s.

`consortium --fleet-scale 0.1 --size-scale 0.01 --time-scale 4` at `8d62c57` still gave gaps of 10.2, 0.7 and
8.2 s without a fault. We suspected a takeover or a blocked leader, but each run had one epoch, and in the
first no append or iteration of the leader took 0.35 s. The long gaps lie between the first fill and the first lease's
end, when no other grant is due. A lookahead makes some boxes wait for up to 15 s (`MAX_WAIT_SECONDS`), and
the metric counts their slots as free: the third run logged 56 such waits there. The simulator gives 14.0 s,
from 7 boxes, once the tasks arrive 0.05 s apart. So it is the scheduler's choice, and it was not changed.

The publish lag of those runs follows the CPU that the workers get, and a workload second is a quarter of
a real one. Its maximum was 16.5 s with a second cluster on the same five cores, and 6.8 and 4.5 s alone on four.
The slow merges were those of several rounds that were due together. The trace also showed workers pausing for garbage
collections, because each bulk request left a reference cycle that held its TLS state. Without the cycle, the
longest collection took 0.06 and 0.05 s of CPU instead of 0.22 and 0.16. The lag did not improve: 7.6 s in one run.

## Many machines

The rehearsal (`fec984c`) had three 5-core servers and 96 one-core machines for 3,600 boxes, behind
60 ms of delay, 20 ms of jitter and 0.5% loss, with a leader kill and a partition. `lomara verify`
reported exactly-once broken: 7 updates were acknowledged 4 to 76 workload milliseconds before a round
was due, and were in the next version. None was lost or doubled. The receipt is dated by the box's
machine and the due time by the driver's, and those clocks agree only within tens of milliseconds.
`--clock-skew-seconds` (`ecf81ab`) now leaves such close pairs unjudged. A model that did not write
that change reviewed it: the default is as strict as before, and a lost or doubled update is still
reported, but the report does not record the option's value. Skew fits the sizes, but the
history cannot prove the order of those seven.

The main run (`21be43a`) had 500 machines, not 1,000: the time and the budget had gone to the headroom
and large-update attempts. With 24,000 boxes on 488 of them, it kept every promise through a leader
kill, an aggregator kill and a partition, without any allowance for skew. 1,000 machines cost about as
much to start and run as the full-size consortium, and the later budget covered only that.

## Soak

`lomara bench faults --seconds 3600 --seed 77` at `277a0a0`, on one shared machine, kept every safety
promise through 622 faults. The medians of memory, descriptors and disk in the last quarter hour are
within 4% of those in the second. Counting only samples with all 15 processes up, they are within 5%.
etcd's three databases went from 28 to 45 MB in all between 1,400 and 1,500 s, and never grew again.

The first guess was bbolt's allocation step of 16 MiB, which matches the difference. Sampling each
member every 3 s refuted it: all three files grew together and smoothly, while the compacted revision
stood still. etcd's periodic compactor runs only on etcd's leader and waits a whole period after its
process starts, so a fault every 6 s can postpone it without bound. Within 10 minutes of the same seed it
once paused for 150 s, and left a backlog of 8,369 revisions and 9.3 MB in use in one member.

Each snapshot now compacts the history itself, up to the last revision but one: compacting a final
deletion can lower a crashed member's revision in etcd 3.4.16. In a second hour, at `2cda6d4`, the
backlog peaked at 3,050 revisions and the size in use at 4.6 MB; its medians by quarter hour were 1.8,
1.7, 2.0 and 1.8 MB. The files' peak still rose, from 9 MB in all at minute 3 to 11, 14 and 15 at
minutes 13, 30 and 58. A coordinator that is down or leads misses its turn to write a snapshot, and the
log once reached 4,415 batches, against 1,000 after a snapshot. Letting another follower take a missed
turn would lower that peak; it was not tried.

Random faults make a weak leak test, because they restart each process many times in the hour. An hour
without faults was not run.

## The quarter-size run's verdict

A fleet machine was lost with two history shards before they were collected. The checker then finds
manifest entries for leases that no recorded box started. We read the first two of those violations
only, and did not check that all of them belong to the lost shards. Shards should be copied off their
machines during a run. On the
remaining boxes the useful share was 0.925, and throughput 47,625 updates an hour.

## Full size with gateways

12,000 boxes sent real updates for 1,200 s, with TLS and a round trip of 30 ms to the centre. A machine had 21.6 GB for its
spool, so the 40 sites needed 170 machines of 2 cores, each with a gateway and 70 boxes. The only policy key that was set
is `spool_budget_mb`. Each run was made once.

| Attempt | Result | Cause | Change |
| --- | --- | --- | --- |
| A rehearsal with 960 boxes (`40c2aab`) | A third of the first leases went to the centre, and filled its spool. | Gateways ran out of credits in the first burst. | Only a full spool sends a site's lease to the centre (`9649d68`). The next start sent none. |
| A centre of 5 machines of 8 cores (`9841e73`) | Stopped at 420 s, with a publish lag of 50 s. | One machine received at most about 200 MB/s. | See `gateway-hold.md`. |
| 20 machines of 4 cores (`f3a8e66`) | Below. | | |

That run had a partition and a kill of the leader, and kills of an aggregator and a gateway. **It kept every promise, and
missed the targets.** The simulation of the same file has one gateway for each site, and an unlimited centre.

| | Measured | Simulated |
| --- | --- | --- |
| `worst_share` | 0.935 | 0.964 |
| `worst_useful_share` | 0.341 | 0.943 |
| `updates_per_hour` | 36,075 | 48,399 |
| `slow_box_participation` | 0.24 | 0.50 |
| Publish lag, median and maximum, s | 2.6, 34 | |
| Receipt latency, median and p99, s | 36, 352 | |
| Into and out of the centre, MB/s | 1,051 and 924, of the boxes' 6,389 | 754 and 188, of 7,460 |

The drain was cut to 140 s, and the sites' machines were stopped about 350 s after the end, with updates still held. That lowers
the useful share, but the windows that end by 900 s have only 0.51 too.

Sums were delivered too slowly. The median receipt of a 2 MB update took 22 s at first and 52 s at the end, and that of a
200 MB update 145 and 206 s. Held updates filled 123 of the 170 spools, so leases went to the centre, which took further
bandwidth from the sums. We first blamed the sites' CPU, but their machines used 1.3 of 2 cores, and leases took no longer
at the end. Of the updates that were uploaded from 500 to 1,100 s, 10% to 49% of each task's were never acknowledged, even those of 2 MB.
`gateway-delivery.md` has the causes that we found later. These were the candidates:

- The centre's network. Half of its machines received 135 to 173 MB/s on average in the second half, and one 4 MB/s.
- The admission limit, which was new: two 200 MB sums of a job at once on each worker.
- A gateway's sum keeps its memory while it waits for admission, and three large ones then block the small ones.
- A longer delivery moves a gateway's send times earlier, which can make more sums.

Of the updates that were uploaded from 500 to 1,100 s, 10% of the smallest and 49% of one large task's were never
acknowledged, and from 0 to 32% by site. Some sites lost about a whole round of a 2 MB task, which fits the third candidate.
Nothing was changed after this run.

Three of the 82 versions that were due within the run were over 15 s late, at 27 to 34 s. All were due when the leader lost its
quorum twice without a fault, at 124 and 150 s. The coordinators shared their tunnels with sums and models, which is the likely cause.

| Mean over the run | Cores of the servers | Memory, GB | Peak disk, GB |
| --- | --- | --- | --- |
| The centre | 10.6 | 89 | 250 |
| The site of 2,006 boxes, 25 gateways | 7.3 | 63 | 608, which was all of it |
| A site of 180 boxes, 3 gateways | 0.8 | 7 | 56 |

For each GB that was published, the centre used 2.5 s of CPU and the gateways 9.6 s.

## Full size again

At `310a925`, with the changes of `gateway-delivery.md` and `faults.md`. Three coordinators of 2 cores had machines of their own, beside 22 aggregators of
4 cores. The sites had 162 machines of 2 cores. `spool_budget_mb = 22500` was the only policy key, and every sum was logged. The leader was cut off at
398 s and killed at 540 s, an aggregator was killed at 696 s and a gateway at 864 s. The drain of 620 s cut off 4 leases. It ran once.

| | First run | This run | Simulated | Target |
| --- | --- | --- | --- | --- |
| Promises | Kept | Kept, over 286,288 leases | | |
| `worst_share` | 0.935 | 0.938 | 0.963 | 0.90 |
| `worst_useful_share` | 0.341 | 0.932 | 0.945 | 0.93 |
| `slow_box_participation` | 0.24 | 0.66 | 0.63 | 0.5 |
| `updates_per_hour` | 36,075 | **44,159** | 48,107 | Within 3% |
| Publish lag, median and maximum, s | 2.6, 34 | 2.2, **17.3** | | 15 |
| Lease gap, s | 16 | 1.4 | | |
| Receipt latency, median and p99, s | 36, 352 | 26, 197 | 25, 149 | |
| Into and out of the centre, MB/s | 1,051, 924 | **874, 364**, of the boxes' 6,622 | 766, 184 | A twelfth, a fortieth |
| CPU for each GB, the centre and the gateways, s | 2.5, 9.6 | 1.8, 5.5 | | |

- **Updates an hour** are 8% short. From 600 to 1,200 s, 13 of the 14 tasks uploaded 4 to 10% fewer updates than in a simulation with the same submission
  times, and their leases took 3 to 9% longer: 36 s instead of 34 at 2 MB, and 326 instead of 306 at 200 MB. The simulator has no server delay in a
  transfer, and a busy site machine had 6% idle time in a rehearsal. The rest is presumably updates that were still held at 1,200 s.
- **Three versions were over 15 s late,** at 16.1 to 17.3 s. All were large, and due from 921 to 944 s, while the centre's links were saturated.
- **The centre is not five machines,** because one of these receives 150 to 200 MB/s, and sums, copies and subtotals came to 2,051 MB/s. Its servers used
  10.5 cores on average, and the machines' peaks add up to 28. By those figures five machines of 8 cores with 10 Gbit/s each would suffice, which no run shows.
  Twenty-two is not proven to be the fewest: it was saturated too.

## 1,000 machines

At `8f44a70`: five central machines of 4 cores, a driver, 48 gateways and 946 machines of 1 core with 24,000 boxes. It had `--size-scale 0.002`, a round trip
of 30 ms and 1% loss each way between sites and centre. The leader was cut off at 142 s and killed at 245 s, an aggregator was killed at 312 s, and a gateway at 375 s.

Starting the machines took longer than planned, so the run was cut from 620 to **450 s, which has no whole window: the share was not judged.** The other
promises were kept over 236,779 leases and 46 recomputed versions. The publish lag was at most 1.7 s and the lease gap 1.9 s. The centre used 1.5 cores, and took 1/46 of
the boxes' bytes. The drain was 30 s, so the useful share and the participation mean nothing. A rehearsal of 620 s on 50 machines, at `a478e88`, had a share of 0.962.

`headroom.md` has the run with 120,000 boxes, and `faults.md` the later power losses.

## Power loss with gateways

At `28e5936`, 600 boxes at 4 sites ran for 900 s with `--size-scale 0.005 --time-scale 4`, on three central machines and one for
each gateway. The leader's machine lost power at 343 s, all four gateways at 545 s, and the whole centre at 767 s. None of
9,352 acknowledged updates was lost or doubled, and `worst_share` was 0.904. No node was cut off, so promise 5 was not tested.

Gateways do not fsync what they hold, and dropped 142 damaged updates at their restart. `worst_useful_share` was 0.57, for a task
with 200 MB updates. The largest loss was 71 leases of about 730 s each that were uploaded soon after the centre's outage and never
acknowledged. They were probably stale, which was not confirmed.
