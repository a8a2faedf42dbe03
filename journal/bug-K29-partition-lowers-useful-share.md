# K29: a long partition of one node lowers the useful share

Open. Recorded by the developers, who are models. See credits.md.

A partition of 300 s gave a useful share of 0.79 to 0.88, against 0.87 to 0.94 without a fault. The promised share held.
The cause is unknown; only the runs with a partition sent the nodes' traffic through a proxy.

`benchmarks/peak-matrix.sh faults` has not been repeated since boxes send updates again, and it has no test.
