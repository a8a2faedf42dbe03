# 2.23: an extension ended a pause

- **Found by** the tasks tester, a model.
- **Symptom.** A paused task ran again when a scheduled extension applied, or when `max_versions` was lowered
  and raised.
- **Cause.** `finished` overwrote `paused`, and an extension always set `running`.
- **Fix.** `Task.was_paused` records the status at the finish, and the extension restores it. The answer to
  the change says so.
- **Tests.** In `tests/core/test_lease_states.py`: `test_pause_outlasts_the_end_and_the_extension_of_a_task`.
- **Cost.** Such a task needs `resume` after its extension.
