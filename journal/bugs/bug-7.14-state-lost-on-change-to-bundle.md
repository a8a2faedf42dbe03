# 7.14 A change between `trainer` and `bundle` lost the state directory

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A lease counter read 1, 2, 1, 2, 3, 4.
- **Cause:** A bundle got `tasks/NAME/bundle`, and an installed trainer `tasks/NAME`.
- **Fix:** The task's first lease chooses the path, and the record keeps it. A released directory
  keeps the path that has files. If both have, the present kind of code decides, and nothing is
  deleted.
- **Test:** `tests/compatibility/test_stored_agent_state.py`:
  `test_files_last_through_changes_between_trainer_and_bundle`.
- **Cost:** None.
