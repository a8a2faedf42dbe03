# 7.134 A failed training drops its finished evaluation

- **Found by:** a model, as a lead; the agent's developer, a model, reproduced it.
- **Symptom:** A lease whose `evaluate` returned sent no evaluation if `train` then raised, crashed or overran.
- **Cause:** The metrics reached the lease only with the result of the whole work.
- **Fix:** After a failure or an expiry, the lease asks its host for the finished metrics and sends them before its
  release.
- **Test:** `tests/agent/test_failures.py::test_failed_training_keeps_the_evaluation`, which failed before the fix.
- **Limits:** A private or revoked lease sends none. Nor does a disconnected box, because waiting would hold the slot.
