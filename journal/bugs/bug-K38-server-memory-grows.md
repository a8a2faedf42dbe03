# K38 Server memory grows (open)

- **Found by:** the developers of an earlier round, models, in [an hour without restarts](../soak.md).
- **Reproduction:** one more such hour at `57e8bee`, on a busy machine, kept every promise with a worst share of 0.928. From minute 15 to 45, the coordinators grew by 13 to 19 MB, without slowing. No worker or gateway grew by over 4 MB.
- **Cause:** not established. Each task's last 1,000 version records take up to 100 minutes to fill, so an hour cannot tell that from a leak. The earlier run's coordinators grew by 6 to 14 MB in the same interval.
- **Faster rounds:** the lead, a model, ran 95 minutes at `7787110` with 20 boxes, rounds of 1.5 s and no gateways: about 219,000 updates and 18,700 versions. The coordinators went from 104 to 108 MB up to 132 to 138 MB, about 1 MB of it in the last 40 minutes. Workers grew by 3 to 5 MB, and etcd was flat. That fits the version records. The run's verdict on the promises was lost with its machine.
- **With gateways:** the lead ran 75 minutes at `f3d13135`: `benchmarks/soak.toml` without faults, with two sites, 20 boxes, updates of 50 kB and rounds of 1.5 s, on two shared cores. All 14,905 versions were recomputed. From minute 15 to 75, each coordinator grew by 0.4 to 0.8 MB and each node's worker by 0.7 to 2.2 MB, but **the gateways' workers by 9 and 11 MB**, without slowing. Its three tasks with `max_leases` and leases of 0.5 s missed the share, with 0.84 to 0.86, as in K15. The other evaluated promises were kept.
- **Fix and test:** none. The coordinators' growth ends with their version records. That of the gateways was not traced.
