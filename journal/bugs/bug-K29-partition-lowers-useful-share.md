# K29: a long partition of one node lowers the useful share

Reproduced only where the remaining servers were too small. Recorded by the developers, who are models. See credits.md.
No promise covers the useful share, and the promised share excludes such servers.

A partition of 300 s gave a useful share of 0.79 to 0.88, against 0.87 to 0.94 without a fault, on workers at 60% of their peak. The promised share held.

We ran `benchmarks/peak.py --fleet-scale 0.1 --seconds 700 --drain-seconds 240` once for each row, on three cores of a busy machine. The first two
rows shared those cores with each other and with tests. The last column counts the leases that ended without a receipt from 300 to 700 s, on boxes that stayed online.

| Time scale | Fault | Worst useful share | Worst share | Part of the run that credits limited | Lost leases, of 15,000 to 19,000 |
| --- | --- | --- | --- | --- | --- |
| 4 | None | 0.914 | 0.944 | 2% | 4 |
| 4 | Partition | 0.836 | 0.878 | 20% | 29 |
| 3 | None | 0.878 | 0.952 | 1% | 0 |
| 3 | Partition | 0.922 | 0.934 | 4% | 6 |

In the second row the lost leases were 0.4% of the device time, so they do not explain it. Credits withheld leases instead, and `lomara verify` reported the share as broken.
With spare CPU, the partition's run was the best of the four. The third row is low without a fault: 760 leases were revoked in its first 200 s.
That is the rule for a new job's excess leases in `scheduling-arrivals.md`. A tester, a model, repeated it: the 14 submissions took about 4 s of cluster time, and 753 leases were revoked, nearly
all granted to three early tasks before the last arrived. With those times the simulator revokes 748, and 730 in `92ef98a`. With simultaneous submissions it revokes none.

Nothing was changed but the sizing advice in `docs/performance.md`. There is no xfail, because no loss beyond an overload was found. The matrix of
`benchmarks/peak-matrix.sh faults`, which needs 32 cores, was not repeated.
