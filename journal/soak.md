# An hour without restarts

The [earlier soak](scale.md#soak) restarted every process many times, which hides a leak. `benchmarks/soak.toml` leaves
some processes running for the whole hour. We ran `lomara bench workload benchmarks/soak.toml --gateways` once, at `b0e563e`,
with `benchmarks/sample_resources.py` beside it. That commit has the price scheduler, and other work overloaded the machine.

The run had 371,831 leases and 6,275 recomputed versions, and kept every safety promise. It broke the share: one task got
0.877 in the first window.

| Median by quarter hour | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The nodes' resident memory, MB | 1,430 | 1,578 | 1,673 | 1,731 |
| The gateways' resident memory, MB | 1,871 | 1,917 | 1,970 | 2,020 |
| The nodes' data directories, MB | 488 | 682 | 676 | 664 |

Descriptors stayed near 500, etcd's files at 20 to 21 MB, and the gateways' disks at 847 to 884 MB.

Memory is not flat. The nodes' growth slows, which would fit bounded caches and version records that are still filling. The
gateways' growth is steady, at about 50 MB a quarter hour in all. We took no heap profile, so a leak is not excluded.
