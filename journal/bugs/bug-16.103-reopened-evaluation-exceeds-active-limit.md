# 16.103 A reopened task that only evaluates exceeded the limit on active tasks

- **Found by:** a tester, a model, as a lead from reading. The developer of `best`, a model, reproduced it on the state machine.
- **Symptom:** At the limit, a change of `config` made a finished task run again, because its boxes without rows are asked again. So did a higher `evaluation_box_count`.
- **Cause:** `update_task` checked the count only for `max_versions` and early stopping.
- **Fix:** It also checks if the task lacks answers under the new spec.
- **Test:** `core/test_ended_tasks.py::test_change_that_reopens_an_evaluation_counts_toward_the_active_limit`, which failed before.
- **Cost:** It waits for cluster version 5.
