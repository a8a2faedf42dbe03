# 2.11: A departed box's outlier admitted the next one

- **Found by** the agent tester, a model.
- **Symptom.** One of three boxes diverged and left. When another diverged 20 versions later, a weight went from 1.2 to 5e7.
- **Cause.** A box's record stayed a witness whatever its verdict, and old records served whenever fewer than two were recent.
- **Fix.** A seal marks an outlier's record, which is then no witness. Old records serve only a box without an accepted
  update of its own. Within a round, sums are judged from the largest down, so 1e9 does not admit 1e4 either.
- **The same kind.** Setting `max_update_norm` or `max_sample_count` ended the comparison for held updates and for stale
  leases, whose tickets have no bound. Now only an update within the bound is exempt.
- **Tests.** `test_history_does_not_admit_a_box_that_becomes_faulty`, `test_lease_from_before_the_fixed_bounds_is_still_compared`.
- **Cost.** One flag in each of a job's 16 records.
- **Since the rule was replaced**, [other tests](../replaced-scripts.md) cover this case.
