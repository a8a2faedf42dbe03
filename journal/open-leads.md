# Leads that nobody has reproduced or refuted

The testers, all models, had no time for these. None was repeated with a control.

## Seen once on real processes

- One lost blob makes `lomara backup` fail for all tenants, naming only the blob.
- A restore into the original directory cannot start while one coordinator's host is gone; `recover` and `replace` both refuse.
- A recovery from a minority whose survivor missed node changes readmits a removed node and omits an added one.
- With `min_sum_size` and mixed releases, versions counted only some evaluations: 2 of 4 with an upgraded gateway, and 5 of 8 with a released one that had two workers.
- A constant buffer of -1e9, such as an attention mask, turns off the outlier rule through "half of the model's norm".
- A merged member whose `train` always raises stops its whole family. `train_merged` fails if a member without samples has a NaN head.
- Under repeated quorum losses, `device_seconds` was 30% to 66% of what the boxes measured.
- A node that was paused 96% of the time stalled a task for 32 s with the independent check's boxes, but not with real agents.
- A `ClientApp` that reads by position cannot learn a file's order if the shapes differ, although `docs/trainers.md` says that it works.
- A submission repeated after `weight task` gets `conflict`. `model pull -o new/` writes a file `new`. `bundle pull DIGEST .` fails in an empty directory.
- Beyond 128 scalars in a family, later members lose their non-finite counts.
- When `train` raised on every box of a site with `min_sum_size`, version 0 had no evaluation after 45 s.

## From reading

- `may_bypass` ignores `require_gateway`, so such a box may keep training leases that its stalled gateway cannot take.
- `overdue_sum_bytes` clears only when as large a sum is stored in time. `sync_updates` does not retry a failed fsync.
- Changing `config` together with `max_versions` from 0 skips the check of 7.130. `config."a"."b"` parses as one key.
- Removing a never-started node from an older cluster directory may lower the node list's version. Nothing removes an etcd voter that 7.140 left.
- A gateway with `min_sum_size` receives unnamed norms and sample counts even of tasks that its site never trains.
- A failed write to `egress.jsonl` is swallowed, and the message still leaves.
- `_create_child` does not copy `discounted_boxes`, so an outlier's residual may survive a split.
- A member that joins an unstarted family revokes leases that a paused member shares.
- A sole survivor of three coordinators writes no snapshot, so its log grows.
- A restore from a cluster directory that predates added nodes is not refused.
- A gateway's renewal restarts its workers, which loses pooled evaluations. A gateway without `host` does not start if its first coordinator's name no longer resolves.
- `certificate reissue` gives a gateway 365 days instead of 90, and a running agent does not load a reissued certificate.
- After a restore, a user created since the backup cannot be revoked without `--force`. `revocation remove` of a typo prints "Reinstated".
- A dataset whose check hangs stays offered, and any exception ends an availability monitor silently.
- Pending audit entries in etcd are not compared among members. An unsaved `cluster.toml` is absent from `lomara status`.

## Fixes that no new tester has attacked on real processes

K17, K24, K28, K35, 1.1, 2.25, 7.64, 7.92, 7.95 to 7.98, 7.100, 7.102, 7.103, 7.106, 7.107, 7.112, 7.114, 7.117, 7.118, 7.122 to 7.124, 7.128 to 7.131, 7.135 to 7.141, and the bypass of a stalled gateway.
