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

Memory is not flat, so we looked for a leak. A run of 620 s at `a3a2e2d`, without faults, counted every server's objects by
type and the length of every container attribute, every 50 real seconds. These grew by more than 250 entries, and each has a limit:

| What grew | Limit |
| --- | --- |
| A worker's recent answers to uploads | 50,000. A small site's gateway takes hours to reach it. |
| A worker's parsed model layouts | 1,024 |
| A task's version records | 1,000 |
| Tombstones of deleted blobs | The blob horizon |

That fits the soak, but does not prove a plateau: no run was long enough to fill every cache, and the count misses native memory.

That run also missed the share, with 0.887 for the same task, whose rounds last 1.5 s. It ran at `--time-scale 2.4` on a busy
machine, with the counting threads in every process.
