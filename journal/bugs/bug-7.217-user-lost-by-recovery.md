# 7.217: a user whose creation a recovery lost was refused as a typo

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** `revocation add user` said only that there was no record, and to check the name or pass `--force`.
- **Cause.** The survivor's log lacked the audit entry, which is the only record of a user.
- **Not fixable.** No surviving file has the name, so it cannot be told from a typo. Skipping the check after a recovery
  would report success for every mistyped name, which is worse. The refusal is correct and `--force` works.
- **Change.** After a forced recovery, the message names it as a possible cause.
- **Tests.** `deployment/test_restore_sequences.py::test_unknown_user_is_attributed_to_a_recovery`, and a run on real
  processes.
