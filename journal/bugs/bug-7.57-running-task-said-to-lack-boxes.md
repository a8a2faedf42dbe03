# 7.57: a running task was said to lack boxes

- **Found by** a developer, a model, while fixing 2.28.
- **Symptom.** A task that held a lease thanks to `min_work_fraction` was stalled with "0 can run it". A task that only evaluates was warned that a round needs `min_updates` boxes.
- **Cause.** The status used the planner's supply, which counts only boxes that can do all of the work. The obstacles applied `min_updates` to a task without rounds.
- **Fix.** `eligible_box_count` includes partial work, and `min_updates` is no obstacle with `max_versions = 0`. The planner's entitlements and floors are unchanged.
- **Test.** `test_task_that_runs_is_not_said_to_lack_boxes`.
- **Cost.** One array pass over the fleet for each status of a task with `min_work_fraction` under 1.
