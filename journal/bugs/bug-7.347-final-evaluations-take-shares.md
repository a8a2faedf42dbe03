# 7.347 The fix of 7.333 cost other tasks their share

- **Found by:** the tester of the core fixes, a model.
- **Symptom:** On real nodes with protocol clients, a finished task's evaluations of 120 s filled six boxes. A task with `max_leases = 2` had shares of 0.819 and 0.851 over 600 s, and 0.996 without evaluations. In a simulator patched to evaluate, the worst share of generated workload 1004 fell from 0.936 to 0.861 with 15% of the boxes evaluating, and that of 1001 from 0.920 to 0.673 with half.
- **Cause:** No job could suspend such a lease, not even a starving one.
- **Fix:** It can be suspended again. Its time is doubled, and suspensions are planned within the first half. The real case then had 0.989, and the simulated ones 0.936 and 0.922. The real case of 7.333 had 6 of 6 evaluations in both runs. Cost: those took 56 s instead of 20 s, and an evaluator that hangs or stays offline is replaced after twice the time.
- **Test:** `tests/scheduling/test_evaluation_leases.py:test_evaluations_of_the_last_version_leave_another_task_its_share`. The test of 7.333 now forbids an expiry instead of a suspension, and still fails on the code before 7.333.
