# The baseline

The first complete version is commit `0732610`.

## The consortium workload

These runs are of later commits: the first attempt with 12,000 boxes collapsed under its TLS handshakes (`main-job.md`). Both use partial sums, 3 nodes and mutual TLS, on one 32-core machine that other jobs shared. Each was run once, and kept every promise that a run without a partition can show.

- **A**, commit `dc34e47`: `lomara bench workload consortium --size-scale 0.01 --time-scale 2 --workers 3`, on Python with OpenSSL 3.6. The machine's load average was 70 to 119 for most of it.
- **B**, commit `5d7ca0a`: `lomara bench workload consortium --fleet-scale 0.1 --size-scale 0.01 --time-scale 3`, on Python with OpenSSL 3.0. The load average was 24 to 68.

| | A: 12,000 boxes | `simulate`, 12,000 | B: 1,200 boxes | `simulate`, 1,200 |
| --- | --- | --- | --- | --- |
| `worst_useful_share` | 0.721 | 0.938 | 0.932 | 0.934 |
| `worst_share` | 0.975 | 0.982 | 0.952 | 0.975 |
| `updates_per_hour` | 31,271 | 50,062 | 4,961 | 4,997 |
| `slow_box_participation` | 0.492 | 0.503 | 0.565 | 0.521 |
| `publish_lag_seconds` p50, max | 1.16, 7.11 | | 0.56, 5.76 | |
| `ack_latency_seconds` p50, p99 | 1.26, 8.60 | | 0.60, 2.28 | |
| `lease_gap_seconds` | 14.9 | 0.25 | 11.4 | 0.5 |
| `cpu_seconds_per_gb` | 49.0 | | 135.5 | |
| `peak_rss_mb` | 22,269 | | 4,282 | |
| Leases | 338,846 | 587,164 | 59,235 | 58,712 |
| Models recomputed | 210 of 210 | | 207 of 207 | |

Run A used at most 6,587 descriptors in a process and 4.7 GB of disk, sampled about every 20 s. Its throughput is 38% under the simulation. Its early leases each took about 20 s longer than simulated ones, and the machine had no idle CPU. Run B supports that explanation: with CPU to spare, the median lease durations of the short tasks match the simulation within 1 s, and throughput is within 0.7%. Run A shows that the promises hold at that size; it does not show the agreement there.

## `bench ingest` with raw replication

Measured at `c324546`. It is `0732610` plus the module that `0732610`'s command line imports but does
not contain, and the fix of a stall in paced TLS downloads; the update path is otherwise the same.

```
taskset -c 0-11 lomara bench ingest --update-mb M --box-count N --seconds 4 --no-group-commit [--insecure]
```

Three nodes with two workers each, and the boxes, share 12 cores and one disk of an otherwise idle
32-core AMD EPYC virtual machine. OpenSSL 3.0.19. Median (range) of three runs; every published
model was checked. A 200 MB run covers only one or two versions.

| MB x boxes | TLS | updates/s | CPU-s/GB | peak RSS, MB | publish lag max, s | ack p99, s | durable bytes ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 x 32 | no | 126 (122-129) | 9.7 (9.5-10.2) | 1,462 | 0.04 | 0.19 | 2.06 |
| 2 x 32 | yes | 71 (64-78) | 16.1 (14.7-19.4) | 1,465 | 0.06 | 0.32 | 2.08 |
| 20 x 32 | no | 22.6 (18.4-27.9) | 5.0 (3.8-5.5) | 3,672 | 0.15 | 1.24 | 2.07 |
| 20 x 32 | yes | 12.2 (11.2-12.9) | 7.9 (7.5-8.9) | 3,071 | 0.12 | 1.24 | 2.08 |
| 200 x 8 | no | 2.0 (1.5-2.1) | 4.3 (4.1-5.7) | 4,439 | 0.36 | 2.04 | 2.31 |
| 200 x 8 | yes | 0.9 (0.9-0.9) | 9.7 (9.6-10.2) | 4,439 | 0.55 | 3.75 | 2.33 |

## Later commits against the first version, the release and the peers

Each series alternated its commits or systems three times on its own idle 32-core AMD EPYC virtual machine (family 25), with `make install`,
Python 3.11.7, OpenSSL 3.0.19 and TLS for Lomara. Cells list the runs in order. Only figures of one series compare. The virtual CPUs waited under 2 s a run for
their host, unless stated.

### The first version

`taskset -c 0-11 lomara bench ingest --update-mb M --box-count N --seconds 4`, with partial sums in both commits.

| MB x boxes | Updates/s, `c324546` | `aa31ccae` | CPU-s/GB, `c324546` | `aa31ccae` |
| --- | --- | --- | --- | --- |
| 0.05 x 256 | 969, 1,243, 908 | 2,177, 2,169, 2,152 | 43.8, 33.6, 48.1 | 34.6, 33.7, 33.6 |
| 2 x 32 | 146, 164, 147 | 401, 383, 354 | 6.14, 5.11, 5.83 | 4.58, 4.81, 5.29 |
| 20 x 32 | 19.4, 20.8, 26.3 | 64.5, 57.6, 62.9 | 4.53, 4.43, 3.60 | 3.53, 3.89, 3.50 |

`c324546` failed 175, 31 and 22 leases in three of its runs, and `aa31ccae` none. Peak RSS grew by 20% to 29%.

### The release

The workload ran on cores 24-31 during all other rows but the last two. It is `consortium` with `duration_seconds = 400` and
`--fleet-scale 0.5 --size-scale 0.002 --time-scale 4 --workers 1 --drain-seconds 20`, whose mean update is 56 kB.
`bench ingest` had 24 cores, and `--seconds 8`, or 10 for 0.05 MB. `compare.py` had the arguments of the peers' series.

| Case | Updates/s, `9d0441e` | `aa31ccae` | CPU-s/GB, `9d0441e` | `aa31ccae` |
| --- | --- | --- | --- | --- |
| `bench ingest`, 0.05 x 256 | 1,548, 1,484, 1,500 | 2,021, 2,130, 2,068 | 52.1, 55.1, 52.9 | 32.8, 31.2, 32.4 |
| 2 x 256 | 608, 629, 598 | 702, 748, 719 | 3.96, 3.97, 4.16 | 3.58, 3.28, 3.38 |
| 20 x 256 | 99, 106, 108 | 102, 115, 115 | 2.71, 2.53, 2.46 | 2.62, 2.38, 2.40 |
| `compare.py`, 2 x 8 | 102, 97, 102 | 142, 155, 135 | 11.6, 12.4, 11.3 | 6.57, 6.21, 7.03 |
| 2 x 32 | 310, 311, 322 | 351, 372, 352 | 6.51, 6.51, 6.24 | 5.01, 4.87, 5.07 |
| 20 x 32 | 66.7, 65.0, 63.9 | 59.6, 63.4, 66.8 | 3.45, 3.26, 3.52 | 3.52, 3.48, 3.31 |
| 200 x 8 | 4.00, 4.01, 3.57 | 3.45, 3.50, 3.36 | 4.07, 4.12, 4.22 | 4.44, 4.36, 4.60 |

| Milliseconds | `9d0441e` | `aa31ccae` |
| --- | --- | --- |
| The workload's `cpu_ms_per_update` | 4.89, 4.80, 4.44 | 4.12, 4.11, 4.18 |
| A lease in `benchmarks/agent_overhead.py --versions 50`, on 3 cores | 43, 52.5, 48 | 10, 9, 10 |

**Updates of 200 MB appear to have regressed, and the cause is not isolated.** With 8 boxes they are 14% slower and cost 8% more here, although the peers' series
shows no difference. [Checkpoints](resumed-uploads.md) of long uploads, which the release lacks, are an untested suspect.
`lomara bench ingest --update-mb 200 --box-count 64 --seconds 8` cost more in four of five pairs:

| Series | Updates/s, `9d0441e` | Later | CPU-s/GB, `9d0441e` | Later |
| --- | --- | --- | --- | --- |
| `05fe3d7b`, alone on 32 cores | 2.76, 2.73, 2.93 | 2.63, 4.04, 4.57 | 4.32, 4.11, 3.61 | 4.84, 4.79, 3.21 |
| `d5e29b9e`, on 24 cores beside the workload | 2.79, 6.43 | 4.05, 5.14 | 3.45, 2.98 | 3.86, 3.64 |

Those runs measure one or two versions. Alone, each wrote 15 to 27 GB and had acknowledgements of 15 s or more, so the disk probably bounds them; the first
pair's CPUs waited 14 and 4 s for their host. Beside the workload, a third pair exceeded its timeout of 90 s, and the workload cost 9.15 and 5.14 ms at
the release against 4.55 and 4.23. So the series above leaves this case out. That earlier series had 3.24, 2.49 and 2.44 CPU-s/GB for 20 x 256 at the release,
against 2.74, 2.73 and 2.48; its first run's CPUs waited 80 s.

### The peers

`benchmarks/peers/compare.py --cores 0-11 --seconds 5`, and `--cores 3-6 --seconds 3` for 2 x 8, in updates a second:

| MB x boxes | `9d0441e` | `bb1f6ef6` | Flower 1.42 | NVFlare 2.9 |
| --- | --- | --- | --- | --- |
| 2 x 32 | 325, 352, 319 | 321, 365, 403 | 155, 174, 191 | 14.7, 13.7, 16.0 |
| 20 x 32 | 52.1, 63.4, 62.9 | 65.3, 65.5, 61.0 | 16.6, 16.9, 16.4 | 6.07, 6.05, 6.38 |
| 200 x 8 | 2.87, 3.68, 3.21 | 2.78, 3.90, 3.39 | 1.38, 1.34, 1.51 | 0.86, 0.84, 0.84 |
| 2 x 8 | 91, 121, 125 | 168, 148, 179 | 175, 148, 140 | 6.83, 5.32, 5.31 |
