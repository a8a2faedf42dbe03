# 7.352 Since 7.347, other tasks can restart or expire a last version's evaluations (open)

- **Found by:** the tester of the fix for 7.347, a model.
- **Symptom:** On real nodes with three protocol clients, evaluations took 17 times `train_seconds`, beside tasks with long leases. In four of seven runs, some were revoked after minutes and restarted, the same box's repeatedly. Two runs had 1 and 2 of 3 evaluations after 600 s, and in the first a lease expired after 210 s of suspension. An idle fleet had no revocation. The deterministic test has 0 of 3 evaluations, and 3 of 3 before 7.347.
- **Cause:** Once every evaluation is leased, the leases have the least value. `_select_revocations` therefore accepts any loss of their work, and `_can_run_with_grace` lets a starving job use up their grace period.
- **Failed fixes:** Exempting them from both gave every evaluation in 24 deterministic cases, but the worst share of workload 1001, simulated with half of the boxes evaluating, fell from 0.922 to 0.802. Exempting them from revocation alone gave 0.867 and left expiries. Protecting only the grace period delayed more evaluations.
- **Test:** `tests/scheduling/test_evaluation_leases.py:test_last_version_is_evaluated_beside_long_leases`, expected to fail with 170 s.
- **Review of 7.333's changed test:** It still fails on the code before 7.333, but passes if either the doubled time or the planning within its first half is removed. The new test's case of 100 s fails on all three.
