# 2.15 A gateway's workers each pooled too few evaluations

- **Found by:** the sites tester, a model.
- **Symptom:** Four boxes, four workers and k = 4: no version got an evaluation.
- **Cause:** An evaluation arrives on its box's control connection, and each worker had its own pool.
- **Fix:** A worker forwards it to the site's first worker in the job's rank that answers, also on another gateway (`gateway/evaluations.py`). Connecting all boxes to one worker was rejected: released agents would not follow it.
- **Test:** `tests/gateway/test_held_updates.py:test_evaluations_that_reach_different_workers_share_one_mean`.
- **Cost:** A site's gateways must reach each other's bulk ports, or else each pools its own.
