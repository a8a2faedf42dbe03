# 4.2: a slow or stalled spool stopped a task

- **Found by** the storage tester, a model.
- **Symptom.** No version in 90 s after the disk of the task's worker stopped answering.
- **Cause.** A spool write had no timeout, and routing kept the task on its worker.
- **Fix.** `storage/disk_threads.py` fails a disk call that makes no progress, and the file of such a write is never
  reused. Spool reads left the compute threads. A worker reports a stalled spool as a failure, and one that is slower
  than its uploads as slowness. The leader excludes slow nodes only while at most f are affected, because more are a
  sign of overload. The script then gave 11 versions in 90 s, and 12 with a delay of 1 s for each operation.
- **Tests.** `storage/test_stalled_disks.py` and `leadership/test_health.py`.
- **Cost.** Files are transferred in steps of 16 MiB. A disk that stays slow gets work again after 20 s, then 40 s, up
  to 320 s, and those leases may expire.
