# 7.199 A suspended lease lost its pooled evaluation

- **Found by:** the author of the fix of 7.147, a model, from reading. A tester, a model, reproduced it.
- **Symptom:** With `min_sum_size`, a gateway restarted while two evaluating leases were suspended. Their version had 0 evaluations, and 2 without the restart.
- **Cause:** A worker needs a lease's ticket to pool its evaluation. The leader repeated no grant of a suspended lease, and a resumption carries only slices.
- **Fix:** The leader repeats that grant too. It carries the lease's slice of 0, so the lease stays suspended.
- **Test:** `tests/leadership/test_slices.py::test_gateway_that_pools_evaluations_receives_the_ticket_of_a_suspended_lease`, which failed first.
- **Real processes:** the same run now has 2 evaluations.
- **Follow-up tester, a model:** Two real workers restarted while two of three leases were suspended. The version had 3 evaluations and the exact mean.
