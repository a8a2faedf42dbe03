# 7.119 Task records grow without bound (a limit, not changed)

- **Found by:** a model, by reading the code.
- **Measured:** With 40 sites and a small `config`, a record encodes to 2,189 bytes, and 1,961 more for each month of usage. Each leased change of a spec adds one. Leases, updates and versions add none. No failure from it was shown, and none was sought at scale.
- **Why there is no bound:** A site is promised a row for every spec that ever ran there, also of deleted tasks, and usage by month. No bounded state holds that, so dropping records would lose promised data.
- **Not tried:** Moving old records from the replicated state to blobs, which would keep snapshots small. `docs/sites.md` states the size.
