# 1.4: moving a deleted member's lease crashed each leader

- **Found by** the tasks tester, a model.
- **Symptom.** After a merged member's deletion, one node's failure ended every leader with `KeyError`.
- **Cause.** `grants.py:_create_terms` read the lease's tasks by name.
- **Fix.** The terms come from the lease's task records, which are never deleted. A lease whose terms cannot be built
  is skipped and expires. A grant that a worker missed is now repeated also after a member's deletion.
- **Tests.** `core/test_lease_identity.py::test_repeated_grant_keeps_its_terms_after_a_member_is_deleted`,
  `test_lease_without_terms_does_not_stop_the_other_grants` and the [command sequences](../command-sequences.md).
- **Cost.** None.
