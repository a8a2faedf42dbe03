# 7.331 A merged job did not start from its first submitted member's trunk

- **Found by:** the core tester, a model.
- **Symptom:** On real nodes, `a` and `b` waited for `merge_size = 3`. After `a` was paused and resumed, every version 1 had the trunk of `b`. A split as `c,b` before any lease likewise gave `b` the trunk of `c`.
- **Cause:** The trunk is that of `job.tasks[0]`. A rejoining task was appended, and a split kept the request's order.
- **Fix:** Until the first acknowledged update, a job's tasks are sorted by submission. Both real cases then passed.
- **Test:** `tests/core/test_initial_trunk.py`.
