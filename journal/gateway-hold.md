# How long a gateway holds an update

## Problem

A longer hold makes larger sums and less central traffic. It also delays receipts, takes disk, and puts more work at
risk. The consortium's centre may take a twelfth of the bytes that boxes send, with the same share and throughput.

## Hold times

`python benchmarks/gateway_hold.py consortium none 30 60 100 150 300` at `b41762e`: 12,000 boxes, 40 gateways, 2,400 s.
The simulator is deterministic, and [models](../docs/workloads.md#gateways) a sum's delivery. Boxes send 7,870 MB/s.

| `hold_seconds` | No gateway | 30 | 60 | 100 | **150** | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| Into the centre, MB/s | 7,897 | 1,478 | 917 | 683 | **548** | 452 |
| Less than boxes send, by | 1 | 5.3 | 8.6 | 11.5 | **14.4** | 17.4 |
| Its busiest 10 s, MB/s | 13,827 | 3,406 | 2,847 | 2,170 | **1,931** | 1,918 |
| Out of the centre, MB/s | 9,266 | 127 | 127 | 127 | **127** | 127 |
| Receipt latency, p50 and p99, s | 1, 2 | 13, 33 | 18, 62 | 20, 100 | **25, 145** | 26, 258 |
| Mean staleness, versions | 0.53 | 0.55 | 0.56 | 0.57 | **0.57** | 0.57 |
| Held at once, largest and median site, GB | | 76, 7 | 99, 9 | 136, 13 | **176, 15** | 247, 22 |
| Reserved spool, largest and median site, GB | 2,135 at the centre | 405, 36 | 434, 37 | 479, 39 | **495, 43** | 576, 49 |
| `worst_useful_share` | 0.955 | 0.954 | 0.957 | 0.956 | **0.955** | 0.957 |
| `updates_per_hour` | 49,094 | 49,026 | 49,130 | 49,238 | **49,322** | 49,321 |

The next runs add `--duration-seconds 1000 --fail-at 800`, which kills the gateway of 2,006 boxes for good. Boxes send
their unanswered updates to the centre, and an update is lost only if that misses its deadline. Each is one instant of
one run, and the counts include the 20 or so updates that a whole run without a fault loses.

| `hold_seconds` | 30 | 60 | 100 | **150** | 300 |
| --- | --- | --- | --- | --- | --- |
| Held updates that are lost | 3 | 12 | 8 | **34** | 178 |
| Restarted uploads that expire | 59 | 48 | 71 | **62** | 68 |
| Work lost, lease-hours | 10 | 9 | 12 | **15** | 39 |
| `worst_useful_share` | 0.954 | 0.956 | 0.955 | **0.950** | 0.891 |

At `f3a8e66`, with the margin below, 150 s gives 1/14.2 in and 1/62 out, a useful share of 0.957 against 0.958, and 49,544 updates
an hour against 49,264. No update is lost without a fault.

150 s is the shortest that meets the twelfth. 300 s saves another sixth of the traffic, and one failure then costs a
task 6% of a window. Most of the spool is reserved for leases that have not uploaded yet, so no hold time makes it small.

The estimate before building was 26 times for a hold until the due time. It ignored that a sum must leave early, and that
late updates need another. Lower `site_count` with `--fleet-scale`: 600 boxes at 40 sites gain only 2 times.

## What the consortium did not show

These runs have 600 boxes at 4 sites, for 1,500 s.

**A held update blocks its box.** A box has one lease of a task until the receipt. An update that missed a round's last
send time waited for the next round's, and its box missed that round. Tasks that need most of their boxes in every round
lost their share. So an update whose base version is superseded now waits a multiple of its own upload's duration at most,
which is short for the small models of such tasks, and does not change with `--size-scale`. With the scheduler of `87f647e`:

| `worst_share`, and the traffic's factor | No gateway | No limit | 0.5 uploads | 1 | **2** |
| --- | --- | --- | --- | --- | --- |
| `consortium-families` | 0.950 | 0.877, 12.1 | 0.946, 7.7 | 0.934, 10.0 | **0.948, 12.0** |
| `hard-heavy-dropout` | 0.964 | 0.894, 11.8 | 0.965, 6.8 | 0.961, 9.6 | **0.963, 11.1** |
| `hard-slow-links` | 0.961 | 0.917, 11.0 | 0.964, 6.1 | 0.959, 8.2 | **0.961, 10.3** |

Granting the next lease before the receipt would cost no traffic. It was not built: the box commits an encoding's residual
and a trainer's state at the receipt, and the next lease starts from them.

**A synchronous task's leases end together.** The scheduler sizes each slice to end just before the due time, so a gateway
got 60 updates of 100 MB in a round's last 7 s, after sums of a few. `worst_useful_share` of `hard-synchronous` fell from
0.894 to 0.573. We guessed that the scheduler's margin was the cause, but a larger one alone only moved the burst, which the
gateway still held for too long.

| Margin before the due time, of `round_seconds` | 2% | 3.5% | 5% |
| --- | --- | --- | --- |
| The delivery time is estimated from recent sums | 0.613 | 0.643 | 0.574 |
| It also allows for adding every waiting and expected update | 0.706 | 0.888 | 0.893 |

Both were kept. The margin is larger only in a cluster with gateways.

**Too few updates for `min_sum_size`.** One of 400 deterministic seeds stalled a task: each of a site's boxes waited for a
sum that no other update could join. A gateway now gives up such updates once their base version is superseded and no other
is expected. Too few updates of the latest version, or on separate gateways, still wait for up to 600 s past their deadline.

## On real processes

`lomara bench workload` with the consortium at 4 sites, `--fleet-scale 0.1 --size-scale 0.005 --time-scale 3`, for 1,500 s,
once each on a busy machine, before the two changes above. With gateways the centre took 1/16.8 of the boxes' bytes and
sent 1/57. `worst_useful_share` was 0.937 against 0.946, `updates_per_hour` 5,015 against 5,059, and the longest publish lag 1.2 s.

## A centre whose network is too slow

At `9841e73`, the consortium ran at full size behind 170 gateways, with a centre of 5 virtual machines. Each received at
most about 200 MB/s through its tunnel, with 3 of 8 cores busy, and sums and their copies need about 1,500 MB/s in all. The
run was stopped at 420 s, with a publish lag of 50 s and full disks. The network was the limit, and two faults added to it.
Neither change's own gain was measured, and the first may have slowed the next run (`scale.md`).

| Observation | Cause | Change |
| --- | --- | --- |
| From 300 to 360 s the centre received 900 MB/s and sent 260. Up to 13 GB of unfinished sums filled one spool. | TCP divides a link by connections, and hundreds of incoming sums outnumbered the copies that would complete them. | A worker admits 400 MB of a job's sums at once, until they are stored, and one from each site. |
| Five tasks with large models were overdue with a few updates each. | An overdue round asked for every update at once, although it was far from its minimum. | It asks only once the uploaded leases can reach the minimum. |
