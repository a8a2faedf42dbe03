# 5.5 A small task lost its share when others arrived

- **Found by:** the share tester, a model.
- **How it showed:** 0.84 simulated, and 0.886 and 0.891 in real runs.
- **Cause:** a task whose rounds divide 600 s was not paced, and used all of its boxes in the first 35 s of each round of 300 s. That is exact only if every burst is alike. Arrivals spread the third, so one window held little more than one.
- **Fix:** a buffered task with rounds over 150 s is paced over 90% of the round, beyond 10 leases. Any buffered job also takes as its lag the shortfall of the window that ends in 40 s.
- **Test:** `tests/scheduling/test_share.py`: `test_workload_keeps_every_promise[small-task-among-arrivals]` and `test_small_task_keeps_its_share_if_it_is_submitted_first`. Both failed first. It is now 0.968 simulated, and 0.940 to 0.941 in three real runs.
- **Cost:** such a task's updates arrive through the round, not at its start.

The window's lag alone gave 0.901. Pacing only beside other tasks gave 0.97 simulated but 0.865 in one of two real runs, apparently because the small task was alone for an instant.

The follow-up tester, a model, got worst shares of 0.939, 0.940 and 0.940 in three more real runs.
