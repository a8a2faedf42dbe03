# 7.22: one group's change or abort revoked the other group's leases

- **Found by** the core tester, a model.
- **Symptom.** After a split, one tenant's `config` change or `abort_seconds` cost the other tenant 5 of 5 running
  leases.
- **Cause.** A job revoked the leases that it had inherited as if they were its own.
- **Fix.** A change of settings leaves a shared lease running for both groups. It counts like an acknowledged
  update: the response warns of it, and an explicit `from_version` that it would enter is refused. An abort spares a
  lease until every group's `abort_seconds` have passed.
- **Tests.** `core/test_families.py::test_change_of_one_group_revokes_no_lease_of_the_other` and the two after it.
- **Cost.** The changed task's next version has those updates from its previous settings. A lease still ends for all
  groups when one passes its `max_staleness` or `max_versions`, as it would in the merged job: one receipt cannot
  hold for a task that may not publish the update.
- **Failed attempt.** Detaching the lease from the changed task alone. A random run of the core tester's checker then
  reported 17 receipts that were in no version of one of their tasks.
- **Expected failure.** `test_limit_of_one_group_revokes_no_lease_of_the_other`: the shared lease gets no receipt.
- **Also open.** A task that joins an unstarted family revokes a lease that a paused member shares
  (`test_joining_member_revokes_no_lease_of_a_paused_one`). The update lacks the new head, so the joined job cannot
  publish it. Keeping the lease would make the new task train apart for good, although it was submitted in time.

## Why the rest has no fix

Let a lease of x and y still run when x's round is due and has its minimum, and let that round be x's last, or the
last within its `max_staleness`. A lease has one answer, and each choice gives up a released promise.

| Choice | What it breaks |
| --- | --- |
| x waits for the lease | A round publishes when it is due. One tenant would delay another for a whole lease. |
| A receipt, and x publishes the update later | An update beyond `max_staleness` is rejected, and a task ends at `max_versions`. |
| A receipt, and x omits the update or gives it no weight | An acknowledged update enters a version of each of its lease's tasks. That was [7.20](bug-7.20-finished-group-accepts-updates.md). |
| No receipt | Running leases continue in each group. |

Only the last loses nothing that was confirmed and changes no version, and the merged job would have ended the lease too. A
receipt that names its tasks is the third choice with a weaker promise. `max_leases` forces no such choice:
see [7.97](bug-7.97-max-leases-ends-sibling-lease.md).
