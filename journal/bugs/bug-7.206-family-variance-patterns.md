# 7.206 A merge family accepted a misspelled `variance_tensors`

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** The pattern `typo` was refused for a single task and accepted for a member, where it turns off the inference of variances.
- **Cause:** It shared the exemption of `optimizer.buffer_tensors`, which members must have in common. `variance_tensors` is each member's own.
- **Fix:** Every task's patterns must match its model.
- **Test:** `tests/protocol/test_normalization.py:test_declared_variance_is_checked_in_a_merge_family`.
- **Follow-up tester, a model:** A real cluster refused a typo in the second member, and accepted each member's own head. The first member stays submitted, as after any refusal of a later one.
