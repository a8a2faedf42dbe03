# 7.186 A submission repeated after `weight task` was a conflict

- **Found by:** a tester, a model, as a lead.
- **Cause:** the submission was compared with the current spec, whose `weight` the command had replaced.
- **Fix:** `Task.initial_weight`. A repetition may have the submitted weight or the current one, and changes neither.
- **Limit:** a weight that an earlier release replaced is unknown.
- **Test:** `tests/core/test_lease_identity.py::test_submission_can_be_repeated_after_a_change_of_the_weight`, which failed before.
- **Expected failure:** `core/test_lease_identity.py::test_submission_can_be_repeated_after_either_release_changed_its_weight`.
