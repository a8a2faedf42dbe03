# Joins and departures go behind results

## Problem

A worker sent its reports in one queue, so a reconnection put thousands of departures and joins before every sum and aggregation result. Each costs the leader about 0.2 ms, and joined boxes then need grants.
The figures are from the cell and command of [standby.md](standby.md), old and new at the same time.

## Design

| Option | Verdict |
| --- | --- |
| The leader reorders or postpones reports | A frame is applied whole and in sequence, and the leader would hold the backlog. |
| A lower `MAX_JOINING_COUNT` | A refused box repeats its TLS handshake, and departures stay unbounded. |
| A fixed rate | It is too low for an idle leader, or for one gateway that restarts. |
| **A window, which the leader sends in each frame** | **Chosen.** It halves while a frame waits for over 0.1 s, and grows by a quarter in each batch that uses it. |

A box's later reports stay behind its join, and a connection that ends before its join is sent is never reported. So a worker holds at most its connections' reports.
A worker of release 0.5.0 ignores the window.

A saturated leader also gave grants as much time as reports, so the backlog was in receipts instead of idle slots. Grants now get one step in each batch once most links have waited for 0.5 s.
The gains of the two changes were not separated.

## Result

| | Old | New |
| --- | --- | --- |
| 40% reconnect: the longest wait for a receipt, s | 8.8, 7.7 | 2.7, 1.8 |
| Until 95% of the slots are used again, s | 19.6, 17.6 | 17.0, 16.0 |
| Receipts a second in those 35 s | 665, 627 | 627, 620 |
| `--join-flood 60 --phase-times 90 180 190`: receipts a second in the 90 s from its start, after about 860 | 592 | 829 |
| Its longest wait for a receipt, s | 26.6 | 2.1 |
| The fewest slots in use | 39% | 89% |
| Joins a second | 2,223 | 467 |
| `--time-scale 3`, which is about three times the leader's capacity: receipts a second for 60 s | 903 | 1,051 |
| Its longest wait for a receipt, s | 5.2 | 3.4 |

The flood keeps 24,000 further boxes waiting, each of which leaves at its welcome. A leader limits leases by granting no more, so that case has no recovery to measure. Memory was not measured; `tests/aggregator/test_report_queue.py` counts the reports in flight and waiting.

## Open

- A plan examines at most 100 boxes without a decision. After the flood, a new leader with 24,000 unusable boxes granted only 170 leases a second for its first 10 s.
- At full size, the entitlement's solver took 25% of a leader during a reconnection. The benchmark did not show that, and it is unchanged.
