# 3.1 A later task inherited another tenant's state directory

- **Found by:** the agent tester, a model.
- **Symptom:** A trainer emptied its directory. Another tenant's later task of that name published
  half of the first model.
- **Cause:** The record of the directory's task was inside the directory, and a directory without a
  record was given to any task.
- **Fix:** Records are in `task-records/`. A later task of a name gets `tasks/NAME@N`. Released
  directories stay at their paths, so absolute paths that trainers saved still work. Their old
  record is read once; if the trainer deleted it, the egress log's last update names the task. Files
  whose task is still unknown stay on disk and go to no task. A trainer process, which may cache by
  name, no longer serves two tasks of one name.
- **Test:** `tests/agent/test_storage.py`: `test_emptied_directory_is_not_inherited`;
  `tests/compatibility/test_stored_agent_state.py`; `tests/agent/test_reloading.py`:
  `test_process_outlasts_a_generated_module_but_not_its_task`.
- **Cost:** A resubmitted task imports its trainer again. An older agent cannot read the new
  records.
