# 10.12: A Flower app's replaced `pyproject.toml` was ignored

- **Found by** the clients tester, a model.
- **Symptom.** Five leases after the replacement still used the previous default.
- **Cause.** The file was read at the import, and only a changed module replaces the process.
- **Fix.** Each message reads it.
- **Test.** `agent/test_flower_context.py::test_replaced_defaults_apply_to_the_next_lease`, which failed before.
- **Cost.** One small read for each lease.
