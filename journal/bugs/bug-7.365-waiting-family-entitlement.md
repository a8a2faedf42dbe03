# 7.365 A family that waited for `merge_size` took its tenant's share

**Finder.** The core tester, a model.

**How it showed.** Four tenants with one task each filled 60 boxes of a real cluster at `time_scale = 12`. One tenant also
submitted one of `merge_size = 3` members. Its running task got 0.65 of the tenant's share for as long as the member
waited, and the other tenants 1.12. Without the member it got 0.99.

**Cause.** `Planner._solve` gave every running job its whole supply as its maximum. A waiting job accepts no lease, so its
part of the tenant's entitlement went to all tenants instead of the tenant's other tasks.

**Fix.** A waiting job's maximum is 0, and the entitlements are solved again when a job starts or stops waiting. Its
status therefore shows 0 entitled slots and no window share.

**Not changed.** A task with fewer eligible boxes than `min_updates` has the same effect (0.59). `docs/verification.md` gives it
an entitlement, and it needs leases, because boxes that are online at different times can complete its round.

**Test.** `tests/scheduling/test_family_shares.py::test_waiting_member_passes_its_entitlement_to_its_tenant`.

**Follow-up.** Another tester, a model, added dropouts and killed the leader of a real cluster at `time_scale = 8`. The running task got 0.98,
and 1.01 once the family was complete. The fix does not weaken the promise: a waiting task can take no lease, so it has no pending work,
and the checker, its limits and the workloads are unchanged. The checker does not know `merge_size`, but a workload's family never waits,
because its `merge_size` counts only the tasks that start together. The fix left the forecast behind, which is 7.381.
