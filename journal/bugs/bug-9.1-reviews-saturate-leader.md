# 9.1 The reviews of 200 large panels stopped the cluster

- **Found by:** the overload tester, a model.
- **Symptom:** 200 tasks that each awaited 1,000 evaluations caused 10 changes of the leader, and no receipt.
- **Cause:** `AdvanceTime` ran every due review on every replica. The interval bounded only one task. Each review also had the scheduler decide all of its boxes first, with an offer for every task.
- **Fix:** One token bucket in the state bounds the reviews of all jobs, also those that other commands cause. Small jobs go first, and a large merged job reviews its members in turn. A review shares its records among boxes, and a publication no longer ranks the versions. The scheduler bounds the offers of a decision, and a box with a backlog is not urgent; that part needs no new cluster version. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_review_budget.py`, and `tests/scheduling/test_evaluation_leases.py:test_backlog_of_many_tasks_bounds_the_decisions_and_their_offers`.
- **Cost:** It waits for cluster version 5. Under such a load, a large task is reviewed less often. One task is still reviewed in one piece.
