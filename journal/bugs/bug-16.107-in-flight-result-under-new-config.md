# 16.107 Another cell's result was listed under a later config

- **Found by:** a tester, a model, as a lead from reading. The developer of `best`, a model, reproduced it on three cells' state machines.
- **Symptom:** A cell committed the first result of version 0, and `config` changed before the root received it. `task compare` listed that result with the new `config`.
- **Cause:** The root saw no result yet, so the change recorded no previous settings.
- **Fix:** `core/evaluations/unused_settings.py` keeps them until the first result arrives, and restores those that it used.
- **Test:** `core/test_key_effects.py::test_first_result_is_listed_under_its_own_config`, which failed before.
- **Cost:** With cells, a task stores its changes twice until its first result.
