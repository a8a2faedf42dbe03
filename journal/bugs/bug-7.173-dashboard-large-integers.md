# 7.173 The dashboard rounded a config's large integers

- **Found by:** a tester of clients, a model.
- **Symptom:** The seed 2⁶⁰ + 3 was shown as 1152921504606847000.
- **Cause:** JavaScript parses every number as a double.
- **Fix:** An integer beyond 2⁵³ keeps its source text, in browsers that have `JSON.rawJSON`.
- **Test:** `tests/api/test_dashboard_tasks.py:test_config_shows_its_numbers_as_submitted`.
