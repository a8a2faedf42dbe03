# Bursts of sums on full links

## Problem

With two survivors on 2 Gbit/s, `consortium` [had a share of 0.85 and a lag of 24 s](full-size-after.md), although its sums need only three quarters of those links. That run's traces show four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A version made every gateway send its held updates at once. They waited twice their upload's duration, which is 300 s for a `native` update of 200 MB, but 3 s for a `quantized` one. | Gateways started 330 to 390 MB/s of sums in the 15 to 30 s after a large version, as much as before its due time. | A superseded update also waits for its gateway's part of the spread. |
| The spread assumed 100 MB/s for each job, and five large jobs are due together. | 330 MB/s for 45 s before that time | It assumes 33 MB/s. |
| The leader halved every task's leases once the queue exceeded 10 s. That takes effect a lease and a hold later, when the burst has drained anyway. | 14% of the slots had no lease, and the links were then half idle. | The queue must last for a round, or 300 s. Tasks whose leases upload under a quarter of the mean rate keep theirs. |
| The link budget divides a link by workers. Eight of them received a job's sums, and one its copies. A copy then waited for over 30 s, so its sender reported itself slow. The leader excluded one of the two survivors, whose rounds were all added again on the other. | One worker received 46% of its node's copies, which waited up to 65 s. One survivor got no sum for 20 s from 724 s, and again from 1,008 s. The lags of 22 to 24 s were due at 722 to 726 s. | On a limited link, a copy of 3 MB or more draws any worker of the same node. An overdue store is no slowness there if every copy needs every node. |

We had attributed those lags to the reducers' speed, and the bursts only to the due times.

## The spread, simulated

`consortium` at full size with `quantized` and 40 gateways, for 1,000 s. The simulator has no links, so the queue is that of its sums at 210 MB/s. It is deterministic.

| | Before | Superseded updates are spread | And 33 MB/s |
| --- | --- | --- | --- |
| Sums; their MB/s from 300 s on | 69,210; 156 | 40,443; 154 | 27,858; 151 |
| Busiest 15 s, MB/s | 474 | 363 | 262 |
| Longest queue, s; seconds with one over 10 s | 21; 128 | 14; 22 | 9; 0 |
| `worst_useful_share` | 0.968 | 0.967 | 0.969 |
| `updates_per_hour` | 129,592 | 129,770 | 129,090 |
| Median wait for a receipt, s | 19 | 22 | 24 |

With `native` and a quarter of the fleet (`benchmarks/gateway_hold.py consortium 150 --fleet-scale 0.25 --duration-seconds 1500`), the busiest 10 s fell from 1,548 to 1,093 MB/s. The useful share went from 0.940 to 0.943, and the mean staleness from 0.53 to 0.58.

All these runs counted a gateway's own sum in its spread. That needlessly widened it for two sites, and `simulation/test_virtual_gateways.py` failed by 0.3% of its traffic. It now counts only the other gateways, which is 2.5% less at 40.

The other changes were measured only together, [at full size](full-size-after.md). There, sums waited at most about 20 s for memory, so the limit on leases never applied, and only unit tests cover its new form.

## Its cost with few boxes

A tester, a model, simulated 26 workloads before and after. Most had two tasks that each need all of 120 or 160 boxes, with models of 25 to 1,000 MB at 3 to 40 sites.
The useful share changed by -0.049 to +0.045, and `updates_per_hour` by -5.8% to +7.9%. The worst case had 400 MB, 8 sites and rounds of 90 s: its share fell from 0.862 to 0.813, and was 0.853 with 100 MB/s.
With rounds of 120 s and faster links, the mean staleness rose from 0.37 to 0.78, for 29% less central traffic. No workload lost more updates.

## Not built

| Option | Why not |
| --- | --- |
| A short hold for sums that stay below the dense size, since holding saves them no bytes | The spread sufficed, and this would multiply the sums. |
| No exclusion of a slow node while only f+1 remain | It still helps if that node's disk is slow. |
| Limiting the large tasks by entitlements that all tasks' shares correct | Built first. The unlimited tasks raise the median share, and the correction then doubled the halved limits. |

A centre that is too slow for good now gets all leases for up to a round longer, and again after each time that its queue drains. Gateways' spools hold that backlog, and withhold leases when they are full.
