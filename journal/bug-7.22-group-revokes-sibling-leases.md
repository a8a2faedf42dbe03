# 7.22: one group's change or abort revoked the other group's leases

- **Found by** the core tester, a model.
- **Symptom.** After a split, one tenant's `config` change or `abort_seconds` cost the other tenant 5 of 5 running
  leases.
- **Cause.** A job revoked the leases that it had inherited as if they were its own.
- **Fix.** A change adds the job's tasks to `Lease.detached_tasks`: they take neither its update nor its
  evaluation, and the lease is revoked once no group does. An abort spares a lease until every group's
  `abort_seconds` have passed.
- **Tests.** `core/test_families.py::test_change_of_one_group_leaves_a_shared_lease_to_the_other` and the three
  tests after it.
- **Cost.** The box finishes the detached task's part in vain, and that task is charged for it.
- **Rejected.** Detaching also when a group merely passes the `max_staleness` or `max_versions` of the grant. A
  receipt would then be missing from a task that nobody changed. The merged job would have revoked that lease too.
