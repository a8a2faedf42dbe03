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
