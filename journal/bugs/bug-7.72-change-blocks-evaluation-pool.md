# 7.72 A change during a pooled evaluation blocked the site's results

- **Found by:** the tester of sums, a model. The fix of 2.14 introduced it, and no release has it.
- **Symptom:** After a change of `config`, three other boxes evaluated. The task kept 0 evaluations and did not finish.
- **Cause:** A change, or a member that joins a family, cleared `Lease.evaluate` but left its box as `leased` in the pool. Such a pool is never due or deleted.
- **Fix:** `core/leases/lifecycle.py:cancel_evaluation` also removes the box from its pool, so a late result of the previous settings is not counted either.
- **Test:** `tests/core/test_min_sum_size.py:test_leases_that_a_change_revokes_do_not_hold_back_their_pool`.
- **Cost:** None.
