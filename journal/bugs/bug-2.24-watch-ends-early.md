# 2.24: watch_task ended before the last version

- **Found by** the tasks tester, a model.
- **Symptom.** After a cancellation, `watch_task` returned, and the task then published another version.
- **Cause.** The client saw running leases and acknowledged updates, but not uploads that await a receipt.
- **Fix.** The API reports `open_round.open_update_count`, and the watch continues while those updates could
  complete the minimum. It also ends for a cancelled task at its last version.
- **Tests.** `tests/api/test_task_end.py`.
- **Cost.** One pass over the task's leases for each `GET /v1/tasks/{task}`. An earlier SDK keeps the bug.
