# Leads that nobody has reproduced or refuted

The testers, all models, had no time for these. None was repeated with a control.

## Seen once

- A cancelled member is still charged for inherited leases. Its sibling's `window_share` was 0.61 to 0.87 over 120 s.
- A grant's `commit_wall_time` fell while its task was stopped, probably a repeated grant with a new timestamp.
- A task whose latest model is missing from a backup cannot continue after `--accept-missing-blobs`.
- An agent exited because its first enrolment met no leader, and advised a proxy.
- With expired certificates, `cluster members` says only "unreachable".
- Boxes behind a revoked gateway are briefly listed as online.
- With round trips of 3.2 s between all aggregators, nothing is published. A cut-off site's first election takes 34 to 54 s.
- `submit_tasks(zip(...))` raises `ValueError`, and a pulled `Model` cannot be pickled.
- Tracebacks: uvloop's "handler is closed" during upgrades from `d384105`, a `RuntimeError` of a gateway that was stopped during a fetch, and "Fatal error on SSL protocol" under overload.

## From reading

- A split may drop rounding residuals, because their key includes the members. A restarted agent does not wait for earlier receipts.
- After a split, inherited uploads are sized by one group's model, and a member with a low `min_updates` may stall on an inherited `min_boxes`.
- A tensor that is tied between head and trunk may be shared without a warning.
- `is_withdrawn` crosses every tenant with every task name.
- `replace --host` keeps the old `listen_host`. A restore with a clock that is behind writes a seed that counts as used.
- Repeated site pauses are repaid from other tasks' shares. A task's outlook omits its siblings' limits.
- `lomara verify` assumes that updates with the same site, tasks and base may share a sum.
- An upload after a hung `evaluate` may expire (7.135), and a lost grant may leave a pool too small (7.238).

[open-bugs.md](open-bugs.md) lists the confirmed bugs.
