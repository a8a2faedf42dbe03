# 8.9: The status counts a node whose disk is full

- **Found by** the maintenance tester, a model.
- **Symptom.** `cluster wait` allowed the stop of another aggregator, which ended all receipts.
- **Cause.** A store succeeded when other nodes took the copies, and nothing recorded the failed write.
- **Fix.** Each worker records its failed writes, and checks its disk's space and permissions every second. The node has a `problem`, and is not storing, until a write succeeds and the largest blob that it refused in 10 minutes would fit. It keeps its other work.
- **Tests.** `tests/storage/test_write_monitor.py`, `test_full_disk_blocks_a_stop`.
- **Cost.** Two system calls a second in each worker, and a trailing field in its health report.
