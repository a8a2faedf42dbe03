# 7.61 A large integer in a dataset's options ends the agent

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** A policy with a 128-bit seed in `options` made the agent exit with `OverflowError`.
- **Cause:** The fix of 3.3 compared policies as MessagePack, whose integers have 64 bits.
- **Fix:** `encode_settings` uses the standard library's JSON.
- **Test:** `tests/agent/test_reloading.py::test_policy_with_a_128_bit_option_applies`, which failed before the fix.
- **Cost:** None.
