# What the correctness fixes cost

`lomara bench ingest` compared 92ef98a with 23e62b6 in three alternating runs on 32 cores, and with
f9b15c5 for updates of 20 MB. The medians are 14% fewer small updates and 19% more CPU for each, and the ranges do not
overlap. Earlier comparisons gave 18% fewer at ad1a106, 8% at 65ccee4 and 12% at f9b15c5. No profile was taken, so the
cause is unknown.

400 logs that 92ef98a wrote (`tests/compatibility/release-92ef98a/record_logs.py`, seeds 0 to 399) replay to the same
states. The test suite keeps 25 of them.

## From 0.5.0

`e8f5b8d` and `1be40c1a` ran alternately, three times each, on 32 idle cores. [Server cost](../docs/performance.md#server-cost) has the commands and the table.
The medians are 8% fewer updates of 50 kB, 7% fewer of 20 MB, and equal within 2% at 2 and 200 MB. The workload's CPU time is 3% higher. Every pair of ranges overlaps, so three runs do not establish those costs.
The clear cost is the longer hold of small updates: the slowest 1% of receipts take 40 workload seconds instead of 16.

`cc944416` against `25f2c341` isolates the last fixes, among them one allocator arena and the matching of tensor names. In updates a second, with 256 boxes on all cores:

| | Before | After |
| --- | --- | --- |
| 50 kB | 2,228, 2,232, 2,466 | 2,234, 2,378, 2,371 |
| 2 MB | 602, 704, 733 | 723, 732, 717 |
| 20 MB | 109, 111, 123 | 107, 121, 104 |

The share's five sweeps gave the same counts and medians at `1be40c1a` as before the rules for whole rounds.
