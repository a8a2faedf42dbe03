# 2.32: a reused name kept cancelled leases running

- **Found by** the replay tester, a model.
- **Symptom.** After a deleted member's name was reused, cancelling the last real member left the merged leases
  running.
- **Cause.** `stop_cancelled_leases` looked the tasks up by name. So did `record_stop`, which then counted the time as
  revoked, the scheduler's `_find_charges`, which charged the new task, and the dashboard's tenant shares.
- **Fix.** All four use `ClusterState.find_tasks`, which compares the IDs.
- **Tests.** `core/test_lease_identity.py::test_cancellation_stops_a_merged_lease_after_a_members_name_is_reused` and
  `leadership/test_fault_containment.py::test_next_task_of_a_deleted_members_name_is_not_charged_for_its_lease`.
- **Cost.** None.
