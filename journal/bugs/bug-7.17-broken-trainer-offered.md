# 7.17 A trainer that broke after start-up stayed offered

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** The box kept failing its leases, and `site boxes` listed the trainer as working.
- **Cause:** The check ended after its first success.
- **Fix:** It is repeated when a module of the trainer's newest process changes, or that process
  fails to load.
- **Test:** `tests/agent/test_reloading.py`: `test_trainer_is_not_offered_while_it_is_broken`.
- **Cost:** A `stat` of each imported file every 2 s, and one import after each change.
