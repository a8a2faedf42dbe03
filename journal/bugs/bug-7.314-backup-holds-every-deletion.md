# 7.314: a backup stopped every blob deletion

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A backup of 12 MB that took 1 s raised the disks' usage from 24 MB to 504 MB and 496 MB within 60 s, while `lomara status` showed 24 MB. Usage grew until 120 s after the backup's last request.
- **Cause.** The leader postponed all deletions, also of blobs that were created after the snapshot. Each inventory also queued the held orphans again.
- **Fix.** `DeletionQueue` holds only blobs created until 5 s after the first download that follows a snapshot request, or that a leader sees. The same run stays at 80 MB. A throttled backup of 56 s with a killed leader needed one snapshot, and was restored.
- **Test.** `tests/api/test_backup_deletions.py`.
