# 7.342: backups less than 120 s apart never release their blobs (open)

- **Found by** the tester of the fix for 7.314, a model, on real processes.
- **Symptom.** With a backup every 30 s, a task with a model of 1 MB and `retain_versions=2` raised the disks' usage from 8 MB to 180 MB in 215 s, at a constant rate.
- **Cause.** `DeletionQueue` has one release time, which every backup's requests extend, as before 7.314.
- **Fix.** None was attempted. A download does not identify its snapshot, so the leader cannot tell a slow backup from its successors. Downloads that state the snapshot's time would allow one hold for each backup.
- **Test.** `tests/api/test_backup_deletions.py`: `test_later_backups_do_not_hold_a_blob_that_was_released_before_them` is expected to fail. It passes with an interval of 121 s.
