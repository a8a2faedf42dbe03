# 7.2 A running merged lease wrote into the next task's state directory

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A member was deleted during its lease, and another tenant's task of that name
  published its weights.
- **Cause:** The directory was emptied and recreated at the path that the running trainer had.
- **Fix:** No path serves two tasks (see 3.1). The earlier directory is deleted once no lease can
  use it.
- **Test:** `tests/agent/test_storage.py`:
  `test_running_lease_and_later_task_have_separate_directories`.
- **Cost:** Both directories exist until a later lease of the new task.
