# 7.1 and 7.36: resubmitting a deleted member crashed the leader

- **Found by** the [command sequences](../command-sequences.md), which a model wrote.
  The core tester, a model, found it on real processes as 7.36. That script passes with the fix.
- **Symptom.** A member of a family without updates was deleted and submitted again while a merged lease ran.
  `SubmitTask` raised `KeyError`, which ends the term.
- **Cause.** `submit_task` added the task, still without a job, before it revoked the family's leases, and the old
  lease found it by name.
- **Fix.** It revokes the leases first.
- **Tests.** `core/test_lease_identity.py::test_deleted_member_can_join_its_family_again_while_its_lease_runs`.
- **Cost.** None.
