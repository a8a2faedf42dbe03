# 7.68 A forkserver prevents a trainer's reuse

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** A trainer that closed its `forkserver` pool was killed and imported again after every lease. That method
  is Python 3.14's default.
- **Cause:** The fix of 3.9 took the idle server, which a trainer cannot end, for a leftover worker.
- **Fix:** The server is exempt, like the resource tracker. Its workers are not.
- **Test:** `tests/agent/test_process_limits.py::test_forkserver_alone_does_not_prevent_reuse`, which failed before the
  fix.
- **Cost:** None. The server is stopped with its idle trainer.
