# 7.67 A module imported from a temporary directory prevents reuse

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** A trainer that imports a generated module and deletes it was imported for every lease, and checked again
  while idle.
- **Cause:** The fix of 7.13 reads a signature at the import, so the deleted file counted as replaced.
- **Fix:** A file that is gone when the trainer replies is recorded as missing.
- **Test:** `tests/agent/test_process_limits.py::test_trainer_that_deletes_a_generated_module_is_reused`, which failed
  before the fix.
- **Cost:** A module that a site deletes during its first lease stays loaded.
