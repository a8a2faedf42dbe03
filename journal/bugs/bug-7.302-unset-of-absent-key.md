# 7.302 `--unset config.KEY` did not say that the key is absent

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed it.
- **Symptom:** On a real cluster, `--unset config.rtae` printed "Changed", and `config.rate` stayed.
- **Cause:** A merge patch ignores the removal of an absent key.
- **Fix:** The response names the key in a warning. A refusal would break scripts that repeat a removal.
- **Test:** `test_change_warns_of_an_absent_config_key_that_it_removes` in `tests/api/test_tasks.py`, which failed first.
