# 7.348 A finished task that needs more evaluators than it has takes other tasks' shares (open)

- **Found by:** the tester of the core fixes, a model.
- **Symptom:** In the real case of 7.347 with `evaluation_box_count = 7` on six boxes, the other task had 0.646 over 300 s, which no later service brings to 0.9 (one run). In a simulator patched to evaluate, generated workload 1004 had 0.785 with half of the boxes requested, also before 7.333.
- **Cause:** `update_priority` gives a finished job the greatest priority while any evaluation is not leased, and its running leases have that value too.
- **Failed fix:** Ending that priority once every box is leased or excluded raised the test's share from 0.852 to 0.998. But it exposed those leases to 7.352: with `evaluation_box_count = 4`, that bug's case of 170 s fell from 3 evaluations to 0.
- **Open:** The priority would have to cover only a few leases at once, without starving the remaining evaluations on a full fleet.
- **Test:** `tests/scheduling/test_evaluation_leases.py:test_evaluations_of_the_last_version_leave_another_task_its_share`, expected to fail with 4.
