# Figures from before compression and cells

These runs were made at or before `9d0441e`, or while its scheduler was being changed, and were not repeated.
The current figures are in [the manual](../docs/performance.md). Bold figures missed their target.

## On separate machines

These [runs](../docs/workloads.md#on-several-machines) had gateways, dropouts and a 30 ms round trip. The first three also had a partition, and kills of the leader, an aggregator and a
gateway. None lost or repeated an acknowledged update, allowing 0.1 s between clocks.

### At full size

`consortium` ran for 1,200 s with its real sizes, and kept every promise over 286,288 leases. The centre had 3 coordinators of 2 cores and **22** aggregators of 4, because each
virtual machine receives at most 200 MB/s. Each also has only 22 GB of spool, so the 40 sites had 162 gateways of 2 cores, shared with their boxes.

| | Target | Result |
| --- | --- | --- |
| `worst_share` | 0.90 | 0.938 |
| `worst_useful_share` | 0.93 | 0.932 |
| `updates_per_hour` | Within 3% of the simulated 48,107 | **44,159** |
| `slow_box_participation` | 0.5 | 0.657 |
| Publish lag p50, max, in seconds | 15 | 2.2, **17.3** |
| Longest pause in grants, in seconds | 2 | 1.4 |
| Into and out of the centre, of what boxes send | 1/12, 1/40 | **1/7.6, 1/18** |

Every gateway makes its own sums, and these saturated the centre's links in the second half. Leases took 3% to 9% longer than simulated.

### Other runs

| Run | Promises | `worst_share` | Longest publish lag, s |
| --- | --- | --- | --- |
| 1,000 machines with 24,000 boxes, small updates and 1% packet loss, for 450 s | Kept, but **too short to judge the share** | | 1.7 |
| [120,000 boxes and 140 tasks](../docs/workloads.md) on 68 machines, with Python 3.13 | **The share broke** for 59 tasks | **0.822** | **50** |
| 1,200 boxes through a partition, and power loss of one node, all gateways and all nodes ([method](faults.md#power-loss)) | Kept | 0.961 | 0.6, without the outage |

The 120,000 boxes uploaded **1,990** updates a second against a target of 2,500, and 2,530 in the last third. After 40% of them reconnected, 99% had a lease within 50 s, but
the slots took **126** s to fill, because the leader was saturated. One cause has been reduced since, and the run was not repeated. On those machines the leader sustains 2,500 to 2,950 leases a second with
Python 3.11, and 3,150 to 3,700 with 3.13 (`python benchmarks/leader_cost.py --gateways --time-scale 1.5`).

## Overload

`benchmarks/peak-matrix.sh leases` offers workers that share one core more leases than they can serve. Ranges are of three runs, which predate the latest changes to the leader and the scheduler.

| Offered leases a second | Receipts a second | Leases acknowledged | Longest publish lag, s | Least over median share |
| --- | --- | --- | --- | --- |
| 315 | 255 to 268 | 99.8% or more | 5 to 11 | 0.94 to 0.97 |
| 630 | 287 to 304 | 99.2% or more | 7 to 10 | 0.90 to 0.92 |
| 1,260 | 272 to 282 | 97.6% or more | 10 to **17** | **0.58** to 0.93 |

In the first row the worst share is **0.83** to 0.84. The servers stop limiting the fleet 22 s after the load falls.

In simulation, with `--server-leases-per-second` from 0.5 to 3, the least share is 0.98 to 0.99 of the median for `consortium` at `--fleet-scale 0.04`, and 0.94 to 0.97 for `hard-synchronous`.

## Soak

An hour of `lomara bench workload benchmarks/soak.toml --gateways` kept every promise over 383,573 leases, with a worst share of 0.927.
From minute 15 to 60, `benchmarks/sample_resources.py` showed flat descriptors, and flat disks but for the egress logs. Memory was **not flat**: each coordinator grew by 8 to 15 MB
as its bounded version records filled, and each gateway by 1 to 8 MB. The gateways' cause is fixed, and they were flat in a later run of 25 minutes.
In one run of 95 minutes with 20 boxes, rounds of 1.5 s and no gateways, each coordinator grew by 25 to 30 MB, of which about 1 MB came in the last 40 minutes.

## Scheduling

| Workloads | Arguments | Keep 0.90 | Worst share |
| --- | --- | --- | --- |
| Hard, used in tuning† | The `hard-*` names | 16 of 16 | 0.93 |
| Generated, not used in tuning | `--seeds 6000-6099` | **97 of 100** | 0.72 |
| The other tenants, if one trains 4 times as long as it declares | `--seeds 11000-11019 --training-factor 4` | **18 of 20** | 0.886 |
| Likewise, a quarter as long | `--seeds 9100-9119 --training-factor 0.25` | 20 of 20 | 0.92 |
| Variants of the consortium, but `all-synchronous`† | `--variants --seeds 100-100` | 28 of 29 | 0.88 |
| `all-synchronous` | `--variants all-synchronous --seeds 300-307` | 0 of 8 | 0.77, with a median of 0.83 |
| Generated and extreme† | `--extreme --seeds 2000-2099` | 35 of 100 | Median 0.862 |
| `unreliable-declarations`† | That name | **No** | 0.40 |
| Generated, on boxes that cannot suspend leases† | `--seeds 6000-6099 --without-suspension` | **83 of 100** | 0.62 |

With 120,000 boxes, the scheduler makes **15,800** decisions in a second of CPU time while 140 tasks arrive, and **7,200** afterward, against a target of 20,000
(`python benchmarks/scheduler_speed.py headroom --synchronous --submission-seconds 60`, one run on an overloaded machine).
