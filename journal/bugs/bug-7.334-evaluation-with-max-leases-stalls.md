# 7.334 A task that only evaluates never finished with max_leases

- **Found by:** the core tester, a model.
- **Symptom:** On real nodes with protocol clients, a task with `max_leases = 2`, whose `compute_units` filled 4 of 8 idle boxes, had 4 of 8 evaluations after 70 s in both runs.
- **Cause:** `least_slot_count` reserves `max_leases` for the boxes that a lease fills. Only a round that lacks updates lifted it, and such a task has no rounds.
- **Fix:** Starvation lifts it for such a task. The real case then finished after 21 s.
- **Test:** `tests/scheduling/test_evaluation_leases.py:test_task_that_only_evaluates_with_max_leases_reaches_boxes_that_it_does_not_fill`.
