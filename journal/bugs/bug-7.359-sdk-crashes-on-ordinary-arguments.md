# 7.359 The SDK crashed on a `privacy` dictionary, and on an iterator of submissions

- **Found by:** the client tester, a model.
- **Symptom:** `TaskSpec(..., privacy={"clip_norm": 1, "max_epsilon": 4})` raised `AttributeError`, although `optimizer={...}` works and `lomara.client` exports no class for that table. `submit_tasks(zip(specs, models))` raised `ValueError`. Neither submitted anything.
- **Cause:** `TaskSpec.__post_init__` read the table before `load_spec` had converted it. `submit_tasks` iterated over its argument twice.
- **Fix:** The check waits for the conversion, which every submission and every server performs. `submit_tasks` makes a list first.
- **Test:** `tests/client/test_inputs.py:test_privacy_dictionary_is_converted_and_validated` and `tests/client/test_resubmission.py:test_submissions_may_be_an_iterator`.
- **Follow-up:** A new tester, a model, sent a real cluster twelve specs with `privacy`. The two valid ones were accepted, and each of the others got an error that names its key. Generators and an empty iterator worked in `submit_tasks`.
