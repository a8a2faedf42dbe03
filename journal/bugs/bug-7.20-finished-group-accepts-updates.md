# 7.20: after a split, a finished task acknowledged updates that it never published

- **Found by** the core tester, a model.
- **Symptom.** Three receipts stayed pending in a finished task, and were published above `max_staleness` once it
  was extended.
- **Cause.** A lease from before a split continued while any of its tasks could publish, and its sum entered every
  one.
- **Fix.** That of [1.12](bug-1.12-max-versions-strands-updates.md): the seal of a group's last round revokes the
  lease.
- **Tests.** `core/test_families.py::test_no_receipt_for_an_update_that_an_unchanged_group_cannot_publish`.
- **Cost.** The other groups lose that lease's work, as they would have in the merged job.
- **Without the fix.** The `max_versions` case fails, as the lease still runs. The `max_staleness` case passes, because
  a stale lease is revoked by another rule.
