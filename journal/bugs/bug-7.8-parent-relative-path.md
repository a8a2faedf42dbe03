# 7.8 A dataset path with `..` did not resolve in the sandbox

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** Every bundle lease failed with `FileNotFoundError`.
- **Cause:** The path passed through the policy's directory, which the sandbox lacked.
- **Fix:** The sandbox gets each link on a visible path, and an empty directory for each one that
  `..` leaves.
- **Test:** `tests/agent/test_sandbox.py`: `test_parent_steps_resolve_as_on_the_host`.
- **Cost:** None.
