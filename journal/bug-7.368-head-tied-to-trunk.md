# 7.368 A tensor that is tied between head and trunk silently joins one (open)

- **Found by:** a model, from reading. A follow-up tester, a model, showed it once on real processes, in both orders of the names.
- **Symptom:** Two merged tasks with steps of 1 and 3 tied `out` to `embed`, and `head_tensors` matched `out` and another tensor. With `embed` first in the `state_dict`, the first task's `out` became 2, the members' mean. With `out` first, `embed` was not shared. No submission had a warning.
- **Cause:** Only the stored name is matched against `head_tensors`.
- **Not fixed:** No fix was built. One tensor cannot be in both, and a refusal would break released programs, so the submission should name it.
- **Test:** `test_head_tensor_that_is_tied_to_the_trunk_is_not_shared_silently` in `tests/protocol/test_tensor_layout.py`, an expected failure.
