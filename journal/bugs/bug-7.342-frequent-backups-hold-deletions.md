# 7.342: backups less than 120 s apart never released their blobs

- **Found by** the tester of the fix for 7.314, a model, on real processes.
- **Symptom.** With a backup every 30 s, a task with a model of 1 MB and `retain_versions=2` raised the disks' usage from 8 MB to 180 MB in 215 s, at a constant rate.
- **Cause.** `DeletionQueue` had one release time, which every backup's requests extended. A download did not identify its snapshot.
- **Fix.** A download states `snapshot_time`, and each snapshot has its own expiry. A blob is deleted once it was released before every snapshot in use.
- **Earlier releases.** A download without `snapshot_time` holds what it did after 7.314. Earlier coordinators refuse the field, so it is sent only for a snapshot of format 3.
  The client of 92ef98a cannot read that format and downloads nothing. Each of its snapshot requests holds deletions for 120 s, and no longer extends the earlier ones.
- **Real runs.** A backup every 30 s ran beside one whose downloads were delayed for 170 s. After 395 s the disks had 252 MB without the fix. With it they fell to 56 MB
  once the slow backup's hold had expired, and stayed within 62 MB. The slow backup needed one snapshot, and was restored.
- **Cost.** One optional query parameter.
- **Tests.** `tests/api/test_backup_deletions.py` and `tests/deployment/test_slow_backup.py`. The former expected failure,
  `test_later_backups_do_not_hold_a_blob_that_was_released_before_them`, now passes the snapshot's time, and also asserts when the blob is deleted.
- **Review.** A new tester, a model, restored nine backups whole on real processes. They overlapped others, were paused for up to 330 s, or spanned a leader's kill, its pause
  or clock steps of 1 h. With a backup every 20 s, the number of blob files levelled off after 120 s. In one run on overloaded CPUs it still rose after 180 s.
  An election may have left orphans there, but the logs were not kept, and a run with a killed leader was too short to settle it.
