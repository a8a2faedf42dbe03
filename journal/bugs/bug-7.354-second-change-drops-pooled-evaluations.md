# 7.354 A second change drops a merged member's pooled evaluations

- **Found by:** the tester of the fix of 7.349, a model.
- **Symptom:** On real nodes with a `min_sum_size = 2` gateway, two boxes evaluated version 0 of a merged job. One member changed its `config`, then its `max_update_norm`. Its version 0 ended with no evaluation and was not the best. Without the second change, it had both and was the best.
- **Cause:** The second change readmitted the boxes as evaluators, since only the pools of members with new evaluation settings were exempt. Their leases for the other member removed them from the closed pool. No release had the bug.
- **Fix:** The reported boxes of every member with earlier evaluations stay excluded.
- **Test:** `tests/core/test_evaluation_settings.py:test_later_change_keeps_the_pool_of_the_changed_member`.
- **Real follow-up (a new tester, a model):** In 39 random sequences of changes on real processes, every closed pool kept its evaluations. They showed 7.360 and 7.361.
