# 7.368 A tensor that is tied between head and trunk joins one (open)

- **Found by:** a model, from reading. A follow-up tester, a model, showed it once on real processes, in both orders of the names.
- **Symptom:** Two merged tasks with steps of 1 and 3 tied `out` to `embed`, and `head_tensors` matched `out` and another tensor. With `embed` first in the `state_dict`, the first task's `out` became 2, the members' mean. With `out` first, `embed` was not shared. No submission had a warning.
- **Cause:** Only the stored name is matched against `head_tensors`.
- **Failed attempt:** A build of the submission's check left a tensor out of the trunk if any of its names matched. A member with a tied head then had another trunk than one without, which a family refuses, and a model whose trunk is its embedding was refused. Both are accepted today.
- **Mitigation:** The submission warns, with the tied names and their part, as a real `lomara task submit` showed. Training is unchanged, so the bug stays open.
- **Tests:** In `tests/protocol/test_tensor_layout.py`, `test_head_tensor_that_is_tied_to_the_trunk_is_not_shared_silently` failed first, and `test_trunk_does_not_depend_on_which_tied_name_is_stored` is an expected failure.
- **Follow-up (a new tester, a model):** A real submission was accepted with the warning. The changed test only lost its xfail mark.
