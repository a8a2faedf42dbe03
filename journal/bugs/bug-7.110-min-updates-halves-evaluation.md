# 7.110 min_updates halved the slots of a task that only evaluates

- **Found by:** a developer, a model, while fixing [7.57](bug-7.57-running-task-said-to-lack-boxes.md).
- **How it showed:** beside one other task on 100 simulated boxes, it started 24 to 26 leases with `min_updates = 1000`, and 50 with 1.
- **Cause:** the planner took it for a task that can never publish, and gave its part to the others.
- **Fix:** the scheduler applies no rule of rounds to a task with `max_versions = 0`: not `min_updates`, a synchronous quota, or a wait for its next version.
- **Test:** `tests/scheduling/test_share.py`: `test_min_updates_does_not_change_the_slots_of_an_evaluation`, which failed first.
