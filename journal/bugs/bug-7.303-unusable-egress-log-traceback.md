# 7.303 An unusable `egress.jsonl` ended the agent with a traceback

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed it.
- **Symptom:** With a directory at that path, a real agent logged "the process failed" and a traceback.
- **Cause:** `EgressLog` did not convert the `OSError` of its first open.
- **Fix:** It raises an error with the path and the cause, which the real agent then logged.
- **Test:** `test_log_that_cannot_be_opened_names_the_cause` in `tests/agent/test_egress_log.py`, which failed first.
