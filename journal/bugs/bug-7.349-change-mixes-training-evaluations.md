# 7.349 A change mixes two configs in the evaluation of a training task's version

- **Found by:** the core tester from reading, and reproduced by the tester of the core fixes, both models.
- **Symptom:** On real nodes with protocol clients, one box reported a loss of 1 for version 0. After a change of `config` from version 1, another reported 100. The version had 50.5 in both runs, and no warning named it. With the change first, it had 100.
- **Cause:** `_revoke_latest_leases` ends the pending evaluations but keeps the counted ones, and `count_earlier_evaluations` covers only tasks that only evaluate (7.130).
- **Fix:** If the latest version has counted or pending evaluations after a change of `config`, code or `max_sample_count` has revoked its leases, it keeps those and takes none from a later lease. The answer warns of it. 7.130 rejected both discarding the results and refusing the change. Only format 3 has the rule.
  - In a merged job, the other members are still evaluated, and `ignored_boxes` keeps those leases out of the changed member's mean and pool.
  - A version without such evaluations starts again. Its pools are emptied, and `min_sequences` refuses a gateway's mean that includes an earlier lease.
  - A task with `max_versions = 0` needs its count to finish, so it keeps the conflict or warning of 7.130, now also when it gets that value after the change.
  - `best_metric` ranks the version by the rule for incomplete ones. It still compares versions of different configs.
- **Cost:** That version can stay below `evaluation_box_count`. Fewer than `min_sum_size` results at a gateway are dropped. If a box's second evaluation is lost before its gateway, which then pools the first, that mean is discarded and counted as `evaluate.no_evaluation`. `Version` has three more fields.
- **Failed attempt:** Leaving the later leases out of `evaluating_boxes`, and keeping an empty pool for `min_sequences`, each broke an invariant that a test checks.
- **Rerun:** On real nodes, version 0 has the loss 1 and the warning. With the change first, it has 100. Merged jobs and pools were tested on the state machine only.
- **Test:** `tests/api/test_evaluation_changes.py` and `tests/core/test_evaluation_settings.py`. Eight cases fail without the fix.
