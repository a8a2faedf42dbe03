# 2.25: a resubmission was refused from version 1,000 on

- **Found by** the tasks tester, a model.
- **Symptom.** The same spec and model got `conflict`.
- **Cause.** The comparison needed the record of version 0, which retention had dropped. It also took `1`, `1.0` and
  `true` in `config` for equal.
- **Fix.** `Task.initial_digest`, which the passage to format 3 fills from version 0, and `is_same_spec`.
- **Tasks that had lost that record before the upgrade.** Both releases wrote the digest into the audit entry of each
  accepted submission, so the passage takes it from the last one of that name.
- **No fix for the rest.** If 10,000 later entries had displaced that one too, the state has only the model's size and
  norm. A model and its negation then leave the same state, so any rule that accepts one also accepts the other.
- **Tests.** `core/test_lease_identity.py::test_submission_can_be_repeated_after_the_record_of_version_0_is_dropped`.
- **Cost.** One field.
- **Expected failure.** `test_submission_can_be_repeated_if_version_0_was_dropped_before_the_upgrade` gets that refusal
  without the audit entry. With it, the test failed before the fix and passes now.
