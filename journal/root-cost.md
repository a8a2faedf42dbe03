# The root's cost for each update and each change

## Problem

At full size, `national` had a publish lag of 26 s, and of 48 s while its 200 tasks were paused. A review blamed the root, which logged every update of every cell, and restarted its plan for each pause.
Both costs were real. But [a later run](where-the-time-goes-national.md) showed that the root used 0.45 cores, and that 92% of the lag was the wait for the cells' workers to compact their parts. **These changes do not shorten that wait,** and were not run at full size on real machines.

Figures are from five cores of a machine at a load average of 50 to 110.

## A part's entries

| Option | Verdict |
| --- | --- |
| A cell's worker stores the entries as a blob | The root would log nothing. But every part would need an order and a further blob, whose loss needs its own recovery. |
| The leaders pass them outside the log | A new root leader would wait for each cell, and a rule that needs the entries could not be replayed. |
| The part has them compressed, with their totals | **Chosen.** Any replica can unpack them, so a rare rule keeps its code and its exact result. The log still grows by about 10 bytes an update. |

The totals decide the minimum if one part alone has enough boxes, and they exclude a dominant box if the parts' greatest weights add up to under a third. Otherwise, and for a job with member weights, the root unpacks them as before.
A part of under 64 entries is not packed. The number of effective updates, which sets the rate of `quantized`, is combined from those of the parts, so it can differ slightly from that of one cell.

The simulator at full size, with 12 cells, in the 10 s in which the rounds of 120 s were due (one run each; it has no site means):

| The root's leader | Before | After | In 10 s without a seal |
| --- | --- | --- | --- |
| Log, MB | 32.5 | 5.9 | 2.6 |
| CPU for the cells' frames, s | 1.30 | 0.58 | 0.2 to 0.6 |
| CPU for the workers' reports, which publish, s | 2.01 | 1.21 | 0.8 to 1.1 |
| CPU for the orders, s | 0.55 | 0.26 | 0.1 |
| Longest step of those reports and of those orders, ms | 353 and 170 | 94 and 74 | 45 and 6 |

The orders' step also gained from a bound of 20,000 sums and updates in one plan. With real workers and two cells, 47 versions with 31 packed parts were recomputed from their manifests.

## Restarts of the plan

Only additions had been coalesced. Now every change is, with the same timer. A paused job stays in the plan with no entitlement. A removed one is closed in the dispatcher, and the entitlements stand still until the restart.
A cell repeats its sample of the boxes only if they have changed: at once by over 3%, and otherwise after up to 15 s.

`python benchmarks/root_lag.py --coordinators 1 --cells 4 --fleet-scale 0.025 --round-seconds 30`, in three alternating pairs, and a further run of the new code:

| | Before | After |
| --- | --- | --- |
| 200 pauses, s | 18.3, 15.8, 17.1 | 6.2, **19.2**, 7.7, 3.9 |
| Longest lag meanwhile, s | 2.4, 2.2, 4.2 | 1.6, **4.5**, 1.6, 1.1 |
| CPU of the root's leader in those 19 s, s | 16.1, 16.8, 16.1 | 12.7, 16.2, 13.9, 12.2 |
| 200 resumptions, s | 8.8, 5.0, 6.6 | 6.4, **18.4**, 4.8, 4.4 |
| Leases in their phase of 10 s | 14,469, 13,982, 14,772 | 26,083, 18,242 in 18 s, 25,378, 26,887 |
| 200 submissions, s | 5.9, 4.9, 11.3 | 6.0, 6.3, 5.3, 4.9 |

The second run of the new code is unexplained. Its lag reached 6.0 s in the resumptions, and three cells did not answer its last status request. No other run had an election.

In the simulator at full size, with 8 pauses a second, the root planned for 3.2 and 3.8 s of each 5 s, against 5.1 s before and 1.5 s without pauses. The gains of the timer and of the samples were not separated.

With `--cells 8 --fleet-scale 0.04`, seven leaders and etcd starved on three cores, and cells lost their quorum with either code. Those single runs had a longest lag of 9.9 s before and 27 s after, with one and four elections. They were not repeated.

**An accident.** A changed job now inherits its priority until it is planned. That made the expected failure of [14.1](bugs/bug-14.1-cancelled-member-costs-family-share.md) pass, which showed its cause.

## Other bounds

Tests count these. Their gains were not measured.

| Work | Bound |
| --- | --- |
| `get_task` gathered every pending lease ID | Each cell sends a count for each version. |
| Each report of a drained or stalled job visited all its leases or updates: 25% of a cell's leader in a drain | Such reports are 50 µs apart for each item of all jobs, and at most 10 s. |
| All jobs' norms were merged in one step, of up to 185 ms | A scan has an eighth of the jobs. |
| A slow leader resigned, because its workers asked the followers | A node that also asks the leader is not cut off, and a late check does not count. |

Ignoring every check with a queue of reports was rejected: a saturated leader that was really cut off would never resign.

## A burst of submissions: not solved

The first tasks take the fleet, and about 370,000 of their leases are suspended for the later ones. We let an idle fleet wait for the end of a burst, for up to 10 s (`47fe9c74`), and expected those suspensions to vanish.
With 6,000 simulated boxes and 200 submissions in 10 s, one run each:

| | Leases | Suspensions | Worst share | Worst useful share |
| --- | --- | --- | --- | --- |
| No wait | 146,720 | 15,875 | 0.939 | 0.901 |
| With it | 140,002 | 21,289 | 0.909 | 0.887 |

Every job probably starts with a lag, and then displaces the others. So the wait was removed. The simulated leader is never saturated, and a real one was not tried.
