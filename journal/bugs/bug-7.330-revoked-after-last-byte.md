# 7.330 A box discarded an acknowledged update without its answer

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** Under stalled links, a manifest listed a lease that its box had logged only as `revoked`. A policy edit between the upload's last byte and the worker's reply repeated it (2 of 2 runs). The box also deleted that update's residual.
- **Cause:** Only the outcomes `uploaded`, `expired` and `vanished` kept a sent update until its answer.
- **Fix:** Every lease whose last byte was sent asks for its answer. Its Release keeps its outcome.
- **Test:** `test_lease_revoked_after_its_last_byte_asks_for_its_answer` in `tests/agent/test_late_answers.py`.
- **Real run:** The box gets its answer.
- **Real follow-up (a new tester, a model):** Under stalled links, policy edits and kills, 126 published updates had their receipts and residuals. The leases of 65 had been revoked.
