# 7.349 A change mixes two configs in the evaluation of a training task's version (open)

- **Found by:** the core tester from reading, and reproduced by the tester of the core fixes, both models.
- **Symptom:** On real nodes with protocol clients, one box reported a loss of 1 for version 0. After a change of `config` from version 1, another reported 100. The version had 50.5 in both runs, and no warning named it. With the change first, it had 100.
- **Cause:** `_revoke_latest_leases` ends the pending evaluations but keeps the counted ones, and `count_earlier_evaluations` covers only tasks that only evaluate (7.130).
- **Fix:** None was tried. 7.130 rejected both discarding the results and refusing the change.
- **Test:** `tests/api/test_evaluation_changes.py:test_change_of_a_training_task_does_not_mix_evaluations`, expected to fail.
