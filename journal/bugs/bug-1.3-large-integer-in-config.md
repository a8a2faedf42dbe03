# 1.3: a 128-bit integer in `config` crashed each leader

- **Found by** the tasks tester, a model.
- **Symptom.** Each leader exited with `OverflowError` while the SDK retried.
- **Cause.** The command was encoded only after it had been applied, and MessagePack has 64-bit integers.
- **Fix.** The API refuses such an integer by its key (`core/tasks/spec_limits.py`). `Controller.apply` also encodes and
  decodes every command that can come from a request, refuses it if that fails, and applies the decoded copy, as the
  replicas do.
- **Tests.** `core/test_spec_limits.py` and `leadership/test_fault_containment.py`.
- **Cost.** One more encoding and decoding of each administrative command.
