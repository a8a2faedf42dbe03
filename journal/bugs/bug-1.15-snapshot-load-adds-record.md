# 1.15: loading a snapshot added a task record

- **Found by** the replay tester, a model.
- **Symptom.** After `bundle delete`, every replica that had loaded a snapshot exited with `cannot replay batch`.
- **Cause.** `ClusterState.__post_init__` ran the migration of format 1 at every load, and gave a record to a member
  that had never been leased. That record made the replica refuse a `DeleteBundle` that the leader had accepted.
- **Fix.** `decode_snapshot` migrates only format 1. Stored snapshots may have such a record, so `delete_bundle`
  ignores a record without sites.
- **Measured.** A real cluster that 92ef98a had stopped started with this code, with its task and its bundle, and with
  the deletion applied.
- **Tests.** `core/test_atomic_commands.py` and the [command sequences](../command-sequences.md).
- **Cost.** None.
