# 7.109 A task that relies on min_work_fraction had no share

- **Found by:** a developer, a model, while fixing [7.57](bug-7.57-running-task-said-to-lack-boxes.md).
- **How it showed:** on 40 simulated boxes that could each finish only part of its work, it got 35 leases and 5 versions. A task of equal weight got 908 leases.
- **Cause:** the entitlement counted only boxes that finish all of the local work. The checker did too, so it reported no miss.
- **Fix:** both count a box that finishes `min_work_fraction` in time. The task now gets 434 leases and 26 versions. No entitlement changes while every task has the default of 1.
- **Test:** `tests/scheduling/test_share.py`: `test_task_has_its_share_of_the_boxes_that_do_partial_work`, which failed first.
- **Cost:** other tasks lose the slots that this one is now owed. If it is synchronous and owed every box, it has [that kind's misses](bug-K2-synchronous-share.md): we measured 0.889.
