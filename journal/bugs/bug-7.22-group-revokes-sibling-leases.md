# 7.22: one group's change or abort revoked the other group's leases

- **Found by** the core tester, a model.
- **Symptom.** After a split, one tenant's `config` change or `abort_seconds` cost the other tenant 5 of 5 running
  leases.
- **Cause.** A job revoked the leases that it had inherited as if they were its own.
- **Fix.** A change of settings leaves a shared lease running for both groups. It counts like an acknowledged
  update: the response warns of it, and an explicit `from_version` that it would enter is refused. An abort spares a
  lease until every group's `abort_seconds` have passed.
- **Tests.** `core/test_families.py::test_change_of_one_group_revokes_no_lease_of_the_other` and the two after it.
- **Cost.** The changed task's next version has those updates from its previous settings.
- **Failed attempt.** Detaching the lease from the changed task alone. A random run of the core tester's checker then
  reported 17 receipts that were in no version of one of their tasks.

## One group's `max_staleness` or `max_versions`

Let a lease of x and y still run when x's round is due and has its minimum, and let that round be x's last, or the
last within its `max_staleness`. A lease has one answer.

| Choice | Cost |
| --- | --- |
| x waits for the lease | x's version is late, once after each split, at most until the lease's deadline. |
| A receipt, and x publishes the update later | x exceeds its `max_staleness` or `max_versions`. |
| A receipt, and x omits the update | An acknowledged update is in no version of one of its tasks. That was [7.20](bug-7.20-finished-group-accepts-updates.md). |
| No receipt | Both groups lose the lease's work. |

The last was chosen at first, because waiting seemed to break a promise. It does not: a round may be delayed, and the scheduler
already delays rounds to save leases. Now x waits, unless every other group's round is equally due and equally the last, as the
merged job's would be. A change to a limit that a shared lease already exceeds is refused, and names the lowest value that works.

`lomara simulate` on `family-across-tenants`, with `heart` in a cluster of its own so that the family splits, one run each. `lung` has
rounds of 180 s.

| Rounds of `heart` | Shared leases revoked, before and after | Versions of `heart` | Worst useful share |
| --- | --- | --- | --- |
| 180 s | 0, 0 | 11, 11 | 0.938, 0.938 |
| 90 s | 1, 0 | 16, 16 | 0.923, 0.924 |
| 40 s, with `train_seconds = 10` | 30, 0 | 31, 27 | 0.924, 0.927 |

The worst share was 0.944 in all six. A lease whose box is offline holds no round, and can still end for both groups.
`max_leases` forces no such choice: see [7.97](bug-7.97-max-leases-ends-sibling-lease.md).

## A new member

A join revokes the job's leases, since their updates lack the new head. While a paused member shares one, the family now counts as
started, and the new task trains apart, as it would after that lease's receipt. `merge_size` makes a family wait for its members.
