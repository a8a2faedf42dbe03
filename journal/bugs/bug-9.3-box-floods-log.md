# 9.3 One box without a lease flooded the log

- **Found by:** the blobs tester, a model.
- **Symptom:** 523 evaluations of 246 KB stopped a task's versions for 33 s, deposed the leader, and took 2.6 GB in one process.
- **Cause:** The worker limited a box's messages by count and forwarded each, and the leader logged a frame before any check.
- **Fix:** The leader drops an evaluation without an open lease, and keeps only the task's scalars and declared arrays. A worker cannot decide that, because it does not know the leases of a box that has moved. It gives the boxes turns, and refuses an evaluation or a hello of one that has 5 MiB unsent.
- **Tests:** `tests/leadership/test_evaluation_reports.py` and `tests/aggregator/test_report_queue.py`, which failed before the fix. The script no longer shows the bug.
- **Cost:** Two more passes over an evaluation's values. The leader still decodes what it drops.
