# 16.87 With cells, rounds of whole leases cost a task with one lease its share

- **Found by:** a tester of the changes, a model, in the simulator. It was a regression of [those rounds](../whole-rounds.md).
- **Symptom:** Two workloads with `max_leases = 1` and `min_updates = 3` fell from 0.96 and 0.98 to 0.86 and 0.89.
- **Cause:** A cell started a fourth lease before it learned that the round had its minimum. The planned delay waited for that lease, and revoked it.
- **Fix:** With cells, such a task's rounds are not planned. The first workload gives 0.961; the second was not identified. Leaving out every task with one lease lowered two other workloads from 0.88 and 0.77 to 0.62 and 0.60.
- **Test:** `scheduling/test_synchronous_share.py::test_task_with_one_lease_keeps_its_share_with_cells`.
- **Cost:** One more special case. No other tester has tried it.
