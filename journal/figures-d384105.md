# The figures of release `d384105`

The performance page as that release had it. The current figures are in [the manual](../docs/performance.md).

[Verification](../docs/verification.md#metrics) defines the metrics. MB is 10^6 bytes. `a (b-c)` is the
median and range of three runs; any other figure is from one run unless stated. "Before" a commit
means the working tree shortly before it.

| Hardware | Description |
| --- | --- |
| Idle machine | One 32-core AMD EPYC virtual machine that runs nothing else. Servers and boxes share its cores and its disk, over loopback. Python 3.11 with OpenSSL 3.0. |
| Divided machine | The idle machine, with the leader, scheduler, simulation and ingest benchmarks running at once on separate cores. |
| Shared machine | The same type, with a load average of 20 to 120 from other work, so its times are pessimistic. |
| Separate machines | AMD EPYC virtual machines with 4 GiB of memory a core. Their processors differ by up to 2x, and their tunnelled network uses their own cores. Python 3.11 with OpenSSL 3.6, and mutual TLS. |

## Missed targets

| Target | Outcome |
| --- | --- |
| A share of 0.90 on every workload | [Missed](#other-workloads) on 9% to 14% of the hard, varied and ordinary generated workloads, and on most extreme ones. |
| 2,500 updates a second and a share of 0.90 with 120,000 boxes | [Each was met](#headroom) in one run and missed in the other. In the run on one machine, the checker also reports 3 grants of a cut-off leader, which arrived 0.1 s after its allowance. |
| Working again 60 s after 40% of 120,000 boxes reconnect | [Met](#on-one-machine) on one machine, in 38 s. [Missed](#headroom) at an earlier commit on separate machines, in 68 s. |
| 1,000 machines | Not run. [The largest run](#many-machines) had 500. |
| A flat etcd size for an hour | The size in use [is flat](#soak). The files keep their peak, which rose from 9 to 15 MB. |
| The consortium at full size | Every promise is kept, but useful share, slow-box participation, agreement with the simulation and publish lag are [missed](#large-updates). |
| 1.6 CPU-s/GB without TLS, 2.5 with it | [Met](#server-cost) on Zen 5 by all six medians and 17 of 18 runs. Missed in two of three cases with OpenSSL 3.0, and in four of six by an earlier commit on Zen 3. |
| 20,000 scheduling decisions a second | [Met](#scheduler-speed), except while 140 tasks arrive and just after. |
| `lomara simulate consortium` in 60 s | [Missed](#scheduler-speed) by 3 s. |
| The demo in 3 minutes | [Missed](#the-demo) on 2 cores. |

## The consortium

12,000 boxes and 14 tasks for 2,400 s, with dropouts and without node faults. Both runs kept every
promise that a run without a partition can show. Times are workload seconds.

| | Target | Simulated | Real cluster, updates at 1% size |
| --- | --- | --- | --- |
| Command | | `lomara simulate consortium` | [`fleet` and `bench drive`](../docs/workloads.md#on-several-machines) with `consortium --size-scale 0.01 --time-scale 2` |
| Commit | | `2eea475` | `085ca03`, with `retain_versions = 25` |
| Servers | | Unlimited | 3 separate machines, each with 8 cores and 4 workers |
| `worst_useful_share` | 0.90 | 0.957 | 0.917 |
| `worst_share` | 0.90 | 0.974 | 0.965 |
| `updates_per_hour` (bound: 52,276) | 47,000 | 49,475 | 49,421 |
| `slow_box_participation` | 0.5 | 0.575 | 0.547 |
| `updates_per_second` | | 234.1 | 230.1 |
| `ingest_mb_per_second` | | 8,826 | 86.5 |
| `publish_lag_seconds` p50, max | | | 0.58, 2.69 |
| `ack_latency_seconds` p50, p99 | | | 0.66, 1.84 |
| `lease_gap_seconds` | | 0.25 | |

At `eaf710d`, `lomara bench workload consortium --fleet-scale 0.1 --size-scale 0.01 --time-scale 4` on the
shared machine kept the same promises. It published 4,873 updates an hour, 0.4% under its simulation, with a
useful share of 0.949 and a slow-box participation of 0.612. Its longest publish lag was 1.5 s, and its
longest lease gap 0.8 s.

A worse run: `lomara bench workload` with the table's scales and `--workers 3`, at `dc34e47` on the
shared machine with no idle CPU. It kept the same promises, but its useful share was 0.721 and it
published 31,271 updates an hour.

### Large updates

`consortium` at full size, cut to 900 s, in real time, at `9fb6aa1`. Separate machines of 3 cores: 3
coordinators, 140 aggregators with one worker, `memory_budget_mb = 5000` and `spool_budget_mb = 17000`,
and 46 machines for the 12,000 boxes. The faults last 60 s each: a kill of the leader, a kill of the
busiest task's merger, and a partition of the leader and another merger. The boxes were stopped 560 s
into the drain, which ended the last 60 leases.

Every promise was kept, over 226,009 leases and 84 recomputed versions.

| | Target | Result | `lomara simulate`, without faults |
| --- | --- | --- | --- |
| `worst_useful_share` | 0.90 | **0.885**; two tasks of 200 MB were under 0.90 | 0.944 |
| `worst_share` | 0.90 | 0.938 | 0.989 |
| `updates_per_hour` | Within 5% of the simulation | **45,488**, 5.8% under it | 48,296 |
| `slow_box_participation` | 0.5 | **0.488** | 0.466 |
| `updates_per_second`, `ingest_mb_per_second` | | 226, 7,458 | 243, 9,445 |
| `publish_lag_seconds` p50, max | 15 | 1.2, **21.2** | |
| `ack_latency_seconds` p50, p99 | 10 | 0.44, 7.8 | |
| `lease_gap_seconds` | 2 | 1.29 | |

Two versions of 200 MB were late: by 21.2 s when the partition came in the middle of the merge, and by
16.1 s without a fault. The other 82 took at most 10.7 s. Uploading the initial models took 26 s,
whereas the simulation submits all tasks at once.

The merge has since changed for both causes, but this run was not repeated. `python benchmarks/reduction.py
ARGUMENTS`, as root, adds one round's subtotals with TLS between network namespaces, on five cores of the
shared machine. Seconds until the merger has the total:

| Arguments | `8d62c57` | `68f7f86` | Failed ranges in each |
| --- | --- | --- | --- |
| `--model-mb 64 --mbps 200` (24 holders) | 18.6 (13.0-23.2) | 7.0 (6.5-13.6) | 22 to 33; 0 |
| `--holders 12 --model-mb 200 --mbps 1000 --busy-ms 20` | 7.8 (7.7-8.2) | 5.7 (5.6-6.1) | 27 to 30; 0 |

The network is the limit of the separate machines. Plain TCP between idle ones of 4 cores carries 59 to 233 MB/s
each way with one peer, and 225 to 373 MB/s with nine, which takes two cores. In the last 300 s an
aggregator averaged 97 MB/s each way and 52% of its CPU, and a machine of the fleet 172 MB/s and 67%.

## Headroom

`headroom` cut to 720 s, with its 40% disconnection at 240 s and `--size-scale 0.002 --time-scale 1.25`:
120,000 boxes and 140 tasks, with a leader kill, an aggregator kill and a partition of the leader.
`9fb6aa1`, on separate machines: 3 coordinators of 4 cores, 14 aggregators of 8 cores and 6 workers, and
10 machines of 8 cores for the boxes, which were stopped 450 s into the drain.

| | Target | Result |
| --- | --- | --- |
| Updates per real second, over the whole run | 2,500 | 2,659 |
| Real seconds from the disconnection until all boxes are online; until the slots are full | 60 | At most 46; **68** |
| Safety promises | Kept | Kept, over 1,688,157 leases and 740 recomputed versions |
| `worst_share` | 0.90 | **0.843**, in the first window; 111 tasks were under 0.90 |
| `worst_useful_share`, `slow_box_participation` | | 0.632, 0.358 |
| Publish lag p50, max, in workload seconds | | 3.9, 45.8 |
| `lease_gap_seconds` | | 8.4 |

The leader's one core is the limit. It took 55 workload seconds to fill the 240,000 free slots, 85 to
refill them after the disconnection and 40 after the leader kill, all in the first window. The
disconnection also voids 40% of the running leases, which lowers the useful share.

After the partition, workers took 4 to 7 s to find the new leader, and at least three quarters of the fleet
had to rejoin. Workers now keep their boxes while a follower reports a failover, which was tested on one
machine only. The run was not repeated on separate machines with that change or with the faster leader below.

### On one machine

[The command](../docs/workloads.md#120000-boxes) at `052d17b`, with Python 3.13 and OpenSSL 3.6.5: 120,000 boxes and 140 tasks for
640 s in real time, at `--size-scale 0.0005`, with the same faults. This is one run on the 32-core machine, where other
work could take up to 3 cores. The partition does not cut the leader off from the aggregators' bulk ports. Servers
and boxes saturate the machine for most of the time after the disconnection.

| | Target | Result |
| --- | --- | --- |
| Receipts a second over the 640 s; from 200 to 240 s | 2,500 | **1,525**; **2,417** |
| Seconds from the disconnection until 95% of the online boxes' slots are in use; 99% | 60 | 38; 44 |
| `worst_share` | 0.90 | 0.935 |
| `worst_useful_share`, `slow_box_participation` | | 0.586, 0.164 |
| Exactly once, gapless versions, capacity, minimum | Kept | Kept, over 1,423,280 leases and 589 recomputed versions |
| Cut-off minority | Kept | **Reported broken**, for 3 leases |
| Publish lag p50, max, in seconds | | 22, 249 |
| Ack latency p50, p99, in seconds | | 5.8, 116 |

The 3 leases reached their boxes 2.06 to 2.09 s after the partition began, and the checker allows 2 s for grants in
flight. They filled slots that had been free since 2 s before the partition, and their leader had stepped down 0.5 s before
they arrived. The next leader acknowledged their updates, so the grants were in the committed log. They were evidently delayed on the way, but the history does not record when they were committed.

The publish lag was at most 6 s before the disconnection. From 25 s after the partition until the boxes stopped taking leases, 115 s later,
the [overloaded workers](../docs/architecture.md#overload) published one version. The backlog was published within 45 s of the drain's end.

A worse run, at `c6f7747`, had 1,430 receipts a second, a share of 0.916 and a refill of 61 s, and could not be verified to
its end. At `--time-scale 1.25` that commit saturated the machine near 1,900 receipts a second. With 14,400 boxes, a lease
costs workers and boxes 10.7 ms of CPU together (`headroom --fleet-scale 0.12 --size-scale 0.002 --time-scale 1.25`,
`c5df087`, shared machine).

### The leader alone

`PYTHONPATH=src:tests taskset -c 0-3 python benchmarks/leader_cost.py` runs three coordinators with etcd under
`headroom` at `--time-scale 1.25`: 120,000 boxes on 84 mock workers, and 140 tasks submitted through the API. 40%
of the boxes reconnect at 60 s, and the leader is killed at 110 s. The mocks move no bytes, so this measures the
leader and not the share. Real seconds, on the divided machine:

| | `e65c2d8` | `eaf710d` |
| --- | --- | --- |
| Mean idle time of a slot during the first fill | 19.9 (19.5-20.0) | 13.5 (12.0-14.1) |
| From the reconnection until 95% of the slots are in use | 19.2 (14.4-19.7) | 9.7 (8.6-9.9) |
| From the failover until within 1 point of the earlier use | 8.8 (8.4-10.8) | 4.2 (4.1-4.6) |
| The leader's CPU per lease, in microseconds | 188 (182-188) | 132 (126-138) |

A worse run, at `c5df087` on the shared machine, gave 14.4, 8.5 and 9.4 s, and 142 microseconds.

## Scale-out

`benchmarks/scale-out.toml` with `--time-scale 4 --fleet-scale N/24`, which offers more 20 MB updates
than the aggregators can take. Separate machines: N aggregators with 2 cores and one worker each, and
3 coordinators. Each run lasts 175 real seconds and has a leader kill, an aggregator kill and a
partitioned coordinator. Each kept every promise.

| Aggregators | Commit | MB per real second | Of linear, from 3 | From 6 | `worst_share` | `worst_useful_share` | Publish lag p50, max, in real seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | `085ca03`, with `retain_versions = 25` | 299 | 100% | | 0.937 | 0.898 | 3.8, 17 |
| 6 | `c4404bc` | 701 | 117% | 100% | 0.908 | 0.905 | 3.3, 24 |
| 12 | `c4404bc` | 1,323 | 110% | 94% | 0.931 | 0.920 | 2.9, 16 |
| 24 | `c4404bc` | 2,329 | 97% | 83% | 0.923 | 0.914 | 3.3, 27 |

The target is 80% of linear at 24. An earlier run with 3 aggregators had a share of 0.885, and could
not be verified: versions left retention before the observer had read their manifests.

## Many machines

`consortium` with `--size-scale 0.002 --time-scale 2` on separate machines, the boxes on those with one
core. Times are workload seconds. The runs are too short for `updates_per_hour`.

| | 500 machines | 100 machines |
| --- | --- | --- |
| Commit | `21be43a` | `fec984c` |
| Boxes, duration | 24,000 (`--fleet-scale 2`) on 488 machines, 640 s | 3,600 (`--fleet-scale 0.3`) on 96 machines, 720 s |
| Servers | 3 coordinators of 4 cores; 8 aggregators of 8 cores and 6 workers | 3 of 5 cores |
| Network, with 20 ms of jitter | 60 ms round trip, 0.3% loss each way | 60 ms delay, 0.5% loss |
| Faults | A leader kill, an aggregator kill, a partition | A leader kill, a partition |
| Promises, with no allowance for clock skew | All kept | Exactly once **reported broken**; the others kept |
| `worst_useful_share`, `worst_share` | 0.943, 0.971 | 0.878, 0.950 |
| `slow_box_participation` | 0.510 | 0.390 |
| Updates per real second | 966 | 141 |
| Publish lag max, ack p99 | 2.56, 1.23 | 2.02, 1.06 |

The report of the 100 machines lists 7 updates whose receipts are dated 4 to 76 ms before a round's due time, and which are
in the next version. The two times come from different machines' clocks, which agree only within tens
of milliseconds. No update was lost or repeated.

## The update path

`lomara bench ingest --update-mb M --box-count N --seconds 5` runs one task without training on 3 nodes
of 2 workers, with durable receipts, and checks every published model. Unless stated, these runs use
OpenSSL 3.6.5 on an idle machine with a Zen 3 processor. They are short: one to three versions at 200 MB
or over slow connections.

### Against the baseline and the peers

Updates a second, with servers and boxes on the same cores. The rows of each group ran in turn. The
peers run one server that has no TLS and stores nothing.

| | 2 MB | 20 MB | 200 MB |
| --- | --- | --- | --- |
| **`python benchmarks/peers/compare.py --cores 0-11 --seconds 5`, at `ae7c909`** | 32 boxes | 32 boxes | 8 boxes |
| Lomara without TLS | 466 (419-497) | 111 (103-113) | 6.6 (5.9-7.0) |
| Flower 1.42, legacy server | 177 (171-193) | 15.1 (15.1-15.1) | 1.18 (1.17-1.30) |
| Ratio (target: 2) | 2.6 | 7.3 | 5.6 |
| **The same at `5d8a22f` on Zen 5, with the next group on the same disk** | 32 boxes | 32 boxes | 8 boxes |
| Lomara without TLS | 291 (279-303) | 70.6 (28.8-82.7) | 5.0 (4.7-5.2) |
| Flower 1.42, legacy server | 148 (120-151) | 16.0 (15.5-16.2) | 1.4 (1.4-1.5) |
| Ratio (target: 2) | **1.97** | 4.4 | 3.5 |
| **Meanwhile with `--cores 16-27`, and more boxes** | 512 boxes | 256 boxes | 24 boxes |
| Lomara without TLS | 1,252 (1,230-1,310) | 226 (215-229) | 8.5 (7.6-8.8) |
| **On Zen 5 with other cores busy, at `71f9c5c`, one run** | 32 boxes | 32 boxes | 8 boxes |
| Lomara without TLS; Flower | 400; 150 | 94.4; 16.1 | 5.5; 1.4 |
| Ratio | 2.7 | 5.9 | 4.0 |
| **With TLS for Lomara on Zen 3, at `f9dc729`** | 32 boxes | 32 boxes | 8 boxes |
| Lomara with TLS | 283 (278-306) | 58.9 (55.0-60.9) | 3.7 (3.4-3.7) |
| Flower 1.42, legacy server | 184 (168-195) | 16.2 (14.9-16.6) | 1.32 (1.32-1.41) |
| Ratio | 1.5 | 3.6 | 2.8 |
| **At `f9dc729`, with the boxes that suit each side** | 512 and 32 | 256 and 32 | 24 and 16 |
| Lomara without TLS | 1,293 (1,272-1,342) | 184 (182-194) | 11.7 (10.7-12.0) |
| Lomara with TLS | 622 (611-623) | 94.6 (90.4-96.5) | 6.9 (6.6-7.1) |
| Flower 1.42, legacy server | As above | As above | 1.51 (1.48-1.51) |
| Ratio without TLS (target: 4); with it | 7.0; 3.4 | 11.4; 5.8 | 7.7; 4.6 |
| **The same with `--cores 24-31`, on the shared machine at `896d23d`** | 32 boxes | 32 boxes | 8 boxes |
| Lomara without TLS | 311 (300-331) | 67.7 (64.4-79.3) | 3.6 (3.5-4.9) |
| Lomara with TLS | 234 (208-245) | 48.3 (45.0-56.7) | 3.5 (3.4-3.6) |
| NVFlare 2.9 | 9.8 (9.8-9.8) | 3.8 (3.6-4.4) | 0.63 (0.59-0.78) |
| Ratio without TLS; with it | 32; 24 | 18; 13 | 5.6; 5.5 |
| **The baseline, `c324546`, on 12 cores with OpenSSL 3.0** | 32 boxes | 32 boxes | 8 boxes |
| Without TLS (`--no-group-commit`) | 126 (122-129) | 22.6 (18.4-27.9) | 2.0 (1.5-2.1) |
| With TLS | 71 (64-78) | 12.2 (11.2-12.9) | 0.9 (0.9-0.9) |

Flower's box counts are the best of 4 to 128, 2 to 128 and 1 to 16, in powers of two. At 200 MB it gained
8 to 14% from 8 to 16 boxes, where its server took 19 GB. The baseline is the first complete version,
which replicates every update raw.

### Server cost

CPU-seconds of all server processes per GB published, downloads included, with `--seconds 10` on 32 idle cores.
Bold figures miss their target. The ratios and the latency are the worst of the six runs with OpenSSL 3.6.5. One
commit's cost fell by up to 25% within 15 minutes on the same idle machine, so compare only rows that ran in turn.

| Load | Without TLS | With TLS | With OpenSSL 3.0 | Updates a second without TLS; with it | Durable bytes per acknowledged byte | Spooled bytes per acknowledged byte | Ack p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | 1.6 | 2.5 | | | 0.25 | | 10 |
| Roofline on Zen 5, without replication | 0.68 | 1.42 | | | | | |
| **Zen 5, at `5d8a22f`** | | | | | | | |
| 20 MB x 256 | 0.95 (0.85-1.02) | 1.68 (1.54-1.94) | 2.47 | 260; 152 | 0.06 | 0.03 | 0.5 |
| 200 MB x 64 | 1.45 (1.26-1.57) | 2.20 (2.06-**2.63**) | 2.94, 3.00 | 15.9; 11.0 | 0.23 | 0.63 | 2.2 |
| 4 MB x 2,000, `--link-mbps 9.6` | 1.21 (1.17-1.44) | 2.19 (2.19-2.37) | 3.11, 3.49 | 273; 256 | 0.04 | 0.004 | 0.8 |
| **Zen 5, at `e10cdcd`, in turn with those** | | | | | | | |
| 200 MB x 64 | **1.77** (1.58-2.08) | | | 13.4 | | | |
| 4 MB x 2,000, `--link-mbps 9.6` | | 2.39 (2.26-**2.81**) | | 264 with TLS | | | |
| **Zen 3, at `3cf7857`** | | | | | | | |
| 20 MB x 256 | 1.31 (1.28-1.36) | **2.55** (2.43-2.57) | 2.71 (2.60-2.91) | 198; 99 | | | |
| 200 MB x 64 | **1.87** (1.68-1.88) | **3.35** (3.26-3.41) | | 14.5; 7.6 | | | |
| 4 MB x 2,000, `--link-mbps 9.6` | 1.28 (1.22-1.35) | **3.28** (2.99-3.44) | | 279; 260 | | | |

The column for OpenSSL 3.0 on Zen 5 lists single runs. The last two figures with TLS lack the control connections of `ac4ad6c`. The figure for OpenSSL 3.0 on Zen 3 is
from `ae7c909`, with `--seconds 5`.

On Zen 3, OpenSSL's encryption and decryption alone take 0.85 per GB. etcd and the coordinators take 0.1 to
0.5 per GB, the most over slow connections. Beside its memory budget, a worker with up to 384 transfers has the kernel
hold up to about 2.5 MiB for each, or 4.5 MiB with up to 32.

### Memory and node kills

Without TLS, at `71f9c5c`, on 12 cores of a Zen 5 machine whose other cores were busy. The six workers' memory budgets total 1,800 MB. They
cover tensor buffers, not connections or the 1,300 MB that the processes take at the lightest load.

| Load, with `--memory-mb 300` | Peak RSS of all servers, MB |
| --- | --- |
| 2 MB x 256 | 2,037 (2,035-2,040) |
| 2 MB x 2,560 | 3,275 (3,271-3,293) |

200 MB x 64 with TLS, on the idle Zen 5 machine at `5d8a22f` with `--seconds 3`. `--kill` waits until a round is sealed and not yet
published, and then kills every process of the node. `kill_lag_seconds` is the real time from just before
that seal until a client reads the version, election included.

| | Target, s | `kill_lag_seconds` | `publish_lag_seconds.max` | Ack p99, s |
| --- | --- | --- | --- | --- |
| No kill: the six runs of 200 MB x 64 on Zen 5 above | 3 | | 0.34 to 0.52 | 1.4 to 2.2 |
| `--kill leader` | 10 | 1.52 (1.15-3.15) | 0.58 (0.58-2.75) | 2.35 (1.97-3.03) |
| `--kill aggregator`, the merging node | 10 | 3.05 (3.03-3.18) | 2.60 (2.60-2.73) | 1.80 (1.73-2.13) |

## Faults

### Failover

The longest pause in grants, against a target of 2 s. Shared machine, at `514012d`:
`lomara bench faults --seconds 170 --seed 1 --fault kill:leader --fault pause:leader`.

| The leader's node | Trials | Median | Max |
| --- | --- | --- | --- |
| Killed | 19 | 0.68 s | 1.19 s |
| Paused | 19 | 0.63 s | 1.35 s |

That workload has 100 boxes. The takeover timeout [grows with the fleet](../docs/architecture.md#the-replicated-log).

With `--fault partition:leader` added, at `8d62c57`, `online_ack_latency_seconds` was 3.6 s at p99 and 4.4 s at
most, over 43 faults and 12,430 receipts. `ack_latency_seconds` reached 28.2 s, because it includes the outages
of the boxes themselves.

### Fault runs

No run lost or repeated an acknowledged update, or broke another safety promise.

| Run | Commit, hardware | Extent |
| --- | --- | --- |
| Deterministic simulation, in `tests/`: `python -m deterministic.cluster 44000 44399` | `7131ab8` | 400 seeds: 2,087 faults and 32,645 receipts. |
| `lomara bench faults --seconds 240 --coordinators N --seed S` | A machine of 4 cores; the shared machine | 22 faults on 3 coordinators (`47a297b`, seed 241, `--fleet-scale 3`), with 23,138 leases and 220 recomputed versions; 44 faults on 5 (`b729467`, seed 232). Share is not judged, because some faults stop a majority. |
| Independent check: `PYTHONPATH=tests python -m independent SCENARIO --seed S` | `47a297b` (`share`: `e93ecdd`), machines of 4 cores | `share`, `merge`, `three` (with 8 workers a node) and `five`, with seeds 41 to 44: 73 faults, of which 30 hit a merge in progress; 9,830 receipts and 2,302 recomputed versions. The worst share, in `share`, was 0.940. The longest publish lag, in `merge`, was 8.8 s. |
| The same four scenarios, with seeds 51 to 54 | `2eea475`, 4 cores of the shared machine each | 73 faults, 10,407 receipts and 2,319 recomputed versions. The worst share, in `share`, was 0.956. The longest publish lag, in `merge`, was 8.2 s. |
| Light leases on 9 workers, under the independent check's clients | `47a297b` and `e93ecdd`, a machine of 4 cores | Two runs: 24 faults, 31,879 receipts and 698 recomputed versions. Both failed the share check: a synchronous task on boxes that report no timings got 0.363 through majority faults on an overloaded machine, and 0.749 through leader faults. At `771ec04`, on the shared machine, the second run kept every promise, with a worst share of 0.957. |
| Rolling restart from 0.1.0, under the independent check's clients | `9ae4dd6` to `47a297b`, 5 nodes on a machine of 4 cores | The leader was killed four times while the versions were mixed. 1,647 receipts and 514 recomputed versions. |
| Power loss: `consortium --fleet-scale 0.05 --size-scale 0.005 --time-scale 5` | `7131ab8`, 3 separate machines of 2 cores with 2 workers each, with OpenSSL 3.0 | Power loss of one node, twice, and of all nodes; a partition; a one-way partition; a destroyed node replaced. 27,000 leases, and 204 versions recomputed. Every promise was kept, with a share of 0.942 and a useful share of 0.664. |

### Soak

`lomara bench faults --seconds 3600 --seed 77` at `2cda6d4` on the shared machine, with
`benchmarks/sample_resources.py` beside it: 615 faults, 268,348 leases and 5,359 recomputed versions.
Every safety promise was kept. Share is not judged, because some faults stop a majority; the worst was
0.709.

| All 3 nodes, sampled every 20 s | Median, second quarter hour | Median, last quarter hour | Max in the hour |
| --- | --- | --- | --- |
| Resident memory, MB | 1,282 | 1,276 | 1,680 |
| Descriptors | 676 | 656 | 788 |
| Data directories, MB | 488 | 550 | 653 |
| etcd's database files, MB | 11 | 14 | 15 |
| In use in one member's database, MB | 1.7 | 1.8 | 4.3 |

A database file keeps its peak size, which the longest run of snapshots missed through faults sets.
The faults restart every process often, so this run would not show a slow leak within one process.

## Scheduling

All shares here are simulated, so they do not depend on the hardware. Another seed moves the worst
share of a conflicted workload by up to 0.07.

### Against simple policies

`python experiments/scheduling_baselines/compare.py consortium --fleet-scale 0.1`, at `7131ab8`.
Throughput is divided by the fleet scale.

| Policy | `worst_share` | `worst_useful_share` | `updates_per_hour` | `slow_box_participation` |
| --- | --- | --- | --- | --- |
| First come, first served | 0.11 | 0.11 | 31,498 | 0.53 |
| A static partition with synchronous rounds, the best of four round lengths | 0.42 | 0.41 | 28,327 | 0.41 |
| Plain dominant resource fairness | 0.74 | 0.71 | 46,553 | 0.47 |
| Lomara | 0.97 | 0.95 | 48,885 | 0.59 |

### Other workloads

`python benchmarks/share_sweep.py ARGUMENTS`: the hard workloads at `2eea475`, and the others at `c6f7747`, before
the present prices and slices. No other promise broke.
[Scheduling](../docs/scheduling.md#limits) lists the causes of a short share, and their remedies.

| Workloads | Arguments | Keep 0.90 | `worst_share` median, least | `worst_useful_share` median, least |
| --- | --- | --- | --- | --- |
| Hard, used in tuning | The `hard-*` names | **14 of 16** | 0.956, 0.764 | 0.909, 0.670 |
| Generated, not used in tuning | `--seeds 1000-1199` | **182 of 200**; 3,141 of 3,239 tasks | 0.944, 0.657 | 0.834, 0.404 |
| Generated and extreme, not used in tuning | `--seeds 2000-2099 --extreme` | **17 of 100** | 0.804, 0.330 | 0.708, 0.330 |
| 30 variants of the consortium, tuned on other seeds | `--seeds 100-104 --variants` | **129 of 150**; 1,983 of 2,080 tasks | 0.960, 0.685 | 0.887, 0.654 |

| `hard-*` workload | Share | Useful share | Versions per task |
| --- | --- | --- | --- |
| `drf-surplus` | 1.015 | 0.999 | 0-31 |
| `heavy-dropout` | 0.964 | 0.857 | 7-16 |
| `idle-fleet` | 1.282 | 1.277 | 4-7 |
| `late-arrivals` | 0.920 | 0.853 | 5-10 |
| `one-slot-boxes` | 0.977 | 0.963 | 6-16 |
| `scarce-datasets` | 0.968 | 0.898 | 7-16 |
| `site-outages` | 0.947 | 0.806 | 7-16 |
| `slow-hospitals` | **0.764** | 0.670 | 7-15 |
| `slow-links` | 0.962 | 0.935 | 7-16 |
| `synchronous` | 0.906 | 0.859 | 6-20 |
| `synchronous-saturated` | **0.846** | 0.796 | 6-15 |
| `task-flood` | 0.971 | 0.936 | 7-17 |
| `tiny-fleet` | 0.934 | 0.861 | 7-16 |
| `unreachable-minimum` | 0.968 | 0.940 | 0-16 |
| `weight-changes` | 0.946 | 0.920 | 7-16 |
| `wide-slices` | 0.950 | 0.921 | 7-21 |

`synchronous` is marginal: at `c6f7747`, eight other seeds gave 0.886 to 0.917. At that commit, the variants `all-synchronous`, `synchronous-limited`
and `late-among-long` failed on every seed. The oracle excluded 2, 77, 23 and 10 tasks that cannot reach `min_updates`,
and no workload.

### Scheduler speed

`python benchmarks/scheduler_speed.py headroom` gives decisions a second on one core, for 120,000 boxes
and 140 tasks.

| | Filling the fleet | Afterward | Longest pause | `lomara simulate consortium` |
| --- | --- | --- | --- | --- |
| Target | 20,000 | 20,000 | | 60 s |
| `7131ab8`, idle machine with Zen 3 | 24,527 (21,779-25,298) | 22,754 (21,816-26,227) | 83 ms | **62.6 s** (60.1-65.6) |
| `eaf710d`, divided machine, with `--submission-seconds 10 --seconds 60` | **14,089** (13,681-15,015) | **8,985** (8,369-9,531) | 65 ms | |

The last row includes a solution of the entitlement for every batch of submissions, and preemption. Three
simulations at once on an otherwise idle Zen 5 machine took 72 to 85 s at `2eea475`.

## Learning

These figures are from tiny synthetic models, and do not depend on the hardware.

### Merging and splitting

`lomara bench grouping --seeds 100-119` at `9ae4dd6`: six tasks, on seeds that no tuning used. Each
baseline has the best of five learning rates. The cost ratio is the cost of reaching independent
training's loss, with the affinity measurement charged.

| Planted groups | Recovered, of 20 | Test loss | Independent | Random split | All-in-one | Cost ratio (target) | With heads at 29% each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3+3` | 20 | **0.634** | 0.670 | 0.681 | 0.687 | 0.36 (0.5) | 0.56 |
| `2+2+2` | 19 | **0.648** | 0.666 | 0.679 | 0.774 | 0.62 (0.8) | 0.84 |
| `3+2+1` | 20 | **0.642** | 0.665 | 0.683 | 0.751 | 0.57 (0.8) | 0.77 |
| `related` | 20 | 0.626 | 0.673 | | **0.618** | 0.22 (0.35) | 0.41 |
| `unrelated` | 20 | 0.685 | **0.670** | | 0.933 | Not reached | Not reached |

This is with cosine affinity. Lookahead affinity recovered 79 of the 100. Merging does not pay for
unrelated tasks: their mean loss ends 2.2% above independent training, against a limit of 3%, and that
of the worst single task 9.0%. With expensive heads, groups of two save only 16%.

### Staleness and encodings

`OPENBLAS_NUM_THREADS=1 python benchmarks/convergence.py`, before `5ed9177`: workload seconds to 90% of
the best gain in quality, the median of 10 seeds, with a stand-in scheduler.

| `encoding` | `max_staleness` | `round_seconds` | Slow-box participation | Imaging | Text | Sensor |
| --- | --- | --- | --- | --- | --- | --- |
| `native` | 0 | 180 | 0 | 3,420 | 2,610 | 1,620 |
| `native` | 0 | 420 | 0.53 | 6,300 | 3,990 | 3,570 |
| `native` | 2 | 180 | 0.87 | 4,590 | 2,700 | 2,250 |
| `bfloat16` | 2 | 120 | 0.93 | 2,700 | 1,560 | 1,560 |
| `int8` | 2 | 120 | 0.96 | 2,640 | 1,440 | 1,440 |

Staleness buys participation, not speed. With the same boxes and batches, neither lossy encoding moved
a score by more than 0.0005.

## Commands, API and dashboard

Each command ran five times at `6ee8f48` on the shared machine, against
`lomara bench workload consortium --size-scale 0.0001` with about 11,400 boxes online. Times include
the interpreter's start.

| Commands | Median | Slowest |
| --- | --- | --- |
| `--help`, which contacts no server | 0.40 s | 0.45 s |
| `status`, `sites`, `audit`, `task list`, `task status`, `model list`, `model manifest`, `family list`, `weight list`, `revocation list` | 0.37 to 0.51 s | 0.64 s |
| `task pause`, `resume`, `cancel`, `delete`, `weight task`, `token create`, `user create` | 0.45 to 0.53 s | 0.63 s |
| `model pull`, a few KB, at `d03ed95` | 0.58 s | 0.63 s |
| `task submit`, 2 MB, at `d03ed95` | 0.66 s | 0.74 s |

The target is 1 s. A first pass without a bytecode cache had medians up to 0.2 s longer. The commands
were not timed at 120,000 boxes.

`benchmarks/api_latency.py`, before `64b10a4` on the shared machine, sends five requests per route to a
follower. A cell is the range of the routes' medians, then the slowest request, in milliseconds.

| | Real cluster: 11,500 boxes, 14 tasks | Mock log, no updates: 120,000 boxes, 140 tasks |
| --- | --- | --- |
| Reads | 4 to 98; 313 | 1 to 85; 90 (288 in an earlier run) |
| Actions | 35 to 263; 492 | 47 to 70; 106 (150 in an earlier run) |
| Dashboard views, until painted | 373 to 453; 636 | 298 to 482; 652 |
| Backup snapshot, once | 752 | 2,322 |

Through the API, a 200 MB model took 1.1 to 2.2 s to submit and 0.6 to 1.3 s to pull, on a cluster
without boxes.

## The demo

`make demo` after the installation, on the shared machine. It lowers its time scale on fewer than 4 cores.

| Cores | Commit | Time scale | Real time | `worst_share` |
| --- | --- | --- | --- | --- |
| 32 | `94f2696` | 10 | 141 s | 0.942 |
| 2 | Before `b3469b9` | 5 | 279 s | 0.921 |

## Sizing

**This table is derived from the measurements above.** Only the last row's load [was run](#large-updates), on
420 cores of smaller machines. It is for the consortium's mix of tasks and links, with TLS: 0.74 MB/s of updates for each box, and as much again in
downloads.

| Boxes | Updates a second | Traffic each way | Aggregator cores | Aggregators of 16 cores | Spool in all |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 20 | 6 Gbit/s | 5 to 30 | 3 | 165 GB |
| 3,000 | 59 | 18 Gbit/s | 15 to 90 | 3 to 7 | 490 GB |
| 12,000 | 235 | 71 Gbit/s | 60 to 360 | 5 to 24 | 2.0 TB |

| Quantity | Derivation |
| --- | --- |
| Cores | Twice the need, for 50% utilization. The low figure uses the [cost with TLS over slow connections](#server-cost), which loopback understates. The high one uses 50 MB/s a core, at which the [separate machines](#scale-out) saturate. Plan with the high one until you have measured your own hardware. |
| Aggregators | One more than the cores need, and at least 3. Divide the traffic among them, and add the copies between nodes. |
| Spool | The peak reservation of the [full-size run](#large-updates), per box. Space is reserved at the grant; spool files and blobs together took 1.1 TB on average. Set `spool_budget_mb` on every node: its default of 20,000 is too small for these fleets, and a full spool holds back leases. |
| Workers | With small updates, count leases instead of bytes. On the separate machines, a worker with 3,300 connected boxes saturated near 45 leases a second, and the [headroom run](#headroom) gave each 1,400 boxes and 32 updates a second. Each worker needs a core, and `memory_budget_mb` besides its connections. |
| Coordinators | 3 or 5, [up to 120,000 boxes](#headroom). The leader decides on one core, so prefer fast cores to many. |

Use a Python with OpenSSL 3.5 or later on servers. Most leases open a connection, and a mutual handshake
cost the server 0.8 ms with OpenSSL 3.6 and 4.0 ms with 3.0 (shared machine, before `48c01e7`).
