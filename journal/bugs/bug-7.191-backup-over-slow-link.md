# 7.191: a backup failed when its downloads took over 120 s each

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With 130 s for each of four parallel downloads, all five attempts lacked blobs. With 90 s the first succeeded.
- **Cause.** The leader postpones deletions for 120 s from the start of each download, and nothing renewed that during one.
- **Fix.** Every 30 s the backup requests its smallest blob and does not read the reply. A renewal by the coordinator would end
  early, when the rest of a blob is in network buffers. This one also works with earlier servers.
- **Tests.** `tests/deployment/test_slow_backup.py`.
- **Cost.** One more request every 30 s of a backup.
