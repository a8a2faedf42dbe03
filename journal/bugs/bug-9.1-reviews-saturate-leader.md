# 9.1 The reviews of 200 large panels stopped the cluster

- **Found by:** the overload tester, a model.
- **Symptom:** 200 tasks that each awaited 1,000 evaluations caused 10 changes of the leader, and no receipt.
- **Cause:** `AdvanceTime` ran every due review on every replica. The interval bounded only one task.
- **Fix:** One token bucket in the state bounds the reviews of all jobs, also those that other commands cause. Small jobs go first, and a large merged job reviews its members in turn. A review shares its records among boxes, and a publication no longer ranks the versions. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_review_budget.py`.
- **Cost:** It waits for cluster version 5. Under such a load, a large task is reviewed less often. One task is still reviewed in one piece.
