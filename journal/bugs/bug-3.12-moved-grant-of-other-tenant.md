# 3.12: a moved grant had another tenant's config

- **Found by** the replay tester, a model.
- **Symptom.** A repeated grant had the name, `config` and ID of the next task of a deleted member's name. Its ticket
  got a rejection, and the first ticket a receipt.
- **Cause.** `_create_terms` read the current task of each name. Its cache also gave a lease the terms of another
  lease with a later or earlier spec.
- **Fix.** As for [1.4](bug-1.4-moved-lease-of-deleted-member.md). The cache and the orders are keyed by the task IDs
  and the records. A change from `1` to `1.0` or `true` now makes a new record and revokes leases, where it overwrote
  the record of what a site had run.
- **Measured.** The tester's script also reports the other tenant's own lease when that one is moved. Restricted to
  the merged leases, it shows the bug on 92ef98a and not with the fix.
- **Tests.** `core/test_lease_identity.py` and the [command sequences](../command-sequences.md).
- **Cost.** None.
