# 7.107 Merged members published the last member's metrics

- **Found by:** the tester of clients, a model.
- **Symptom:** A trainer returned one dictionary from every call, and all members got a loss of 3 instead of 1, 2 and 3.
- **Cause:** The scalars were read after the last member's call.
- **Fix:** They are converted after each call.
- **Test:** `tests/agent/test_merged_execution.py:test_trainer_may_reuse_its_scalars`.
