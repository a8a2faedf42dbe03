# 7.241 An SDK error broke a process pool

- **Found by** the scheduler's developer, a model.
- **Symptom.** A `LomaraError` in a worker of a `ProcessPoolExecutor` reached the caller as `BrokenProcessPool`, without its cause. 92ef98a has the bug.
- **Cause.** An exception is unpickled by calling its class with `args`, which held the message but not the code.
- **Fix.** `LomaraError.__reduce__` restores `args` and the attributes without the constructor, so it also serves the subclasses.
- **Test.** `protocol/test_errors.py`, which failed first. A real pool that opens a missing profile now returns the error.
- **Follow-up tester, a model:** A real cluster's `not_found` came through a process pool and `copy.deepcopy` with its code and message.
