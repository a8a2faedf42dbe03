# 7.268: a restore undid revocations if the backup's history had the same epochs as the current one

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** 92ef98a restored Monday's backup, took Tuesday's, and restored Monday's again. After the upgrade a user was
  revoked. A restore of Tuesday's backup with every `access.json` silently gave that user access.
- **Cause.** That release starts both histories at the same epoch, so they had one key, and the backup had the higher position.
- **Fix.** If the highest record of the backup's key was saved later than the backup, it counts as the current history, and
  the two are merged as diverged ones.
- **Tests.** `tests/deployment/test_restore_sequences.py`: `test_restore_keeps_the_rules_of_a_later_history_with_lower_epochs`.
- **Cost.** It relies on the wall clock, so a clock that is set back to before the backup hides the divergence.
- **Rejected.** Taking any later record: after a backward clock step, a stopped coordinator's would bring back deleted tokens.
- **Follow-up.** A backward clock step brought the bug back. 7.282 replaces this fix.
