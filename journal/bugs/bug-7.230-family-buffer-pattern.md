# 7.230 A merge family accepted a misspelled `optimizer.buffer_tensors`

- **Found by:** a tester, a model, from reading.
- **Symptom:** The pattern `typo` was refused for a single task and accepted for members, whose statistics then went through the server optimizer.
- **Cause:** Members share the key, and a pattern may name another member's head, so no member was checked.
- **Fix:** `submit_tasks` and `lomara task submit` refuse a whole family if a pattern matches none of its models. A real cluster gave that refusal.
- **Tests:** `tests/client/test_failover.py::test_buffer_pattern_must_match_a_tensor_of_a_whole_family` and `tests/protocol/test_normalization.py::test_member_is_warned_of_a_buffer_pattern_that_matches_none_of_its_tensors`, which failed first.
- **Limit:** A member that is submitted alone gets only a warning, because a later member's head may match.
- **Follow-up tester, a model:** A real cluster refused the typo and submitted no member. It accepted a pattern of only the second head, and a family submitted in two parts.
