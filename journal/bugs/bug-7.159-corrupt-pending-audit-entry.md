# 7.159: a corrupt pending audit entry entered the audit log

- **Found by** a tester, a model, by reading.
- **Symptom.** With one flipped bit in its etcd member, the leader logged the removal of another node. The member was
  not replaced.
- **Cause.** The leader read the entries of node changes from one member, and the scrub omitted them.
- **Fix.** A second member must confirm each entry, and the scrub compares them.
- **Failed attempt.** The first test read the entry with a read-only transaction, which etcd answered intact although
  its file was corrupt. It now reads through the Raft log.
- **Tests.** `consensus/test_scrub.py`: `test_audit_entry_needs_a_second_copy` and
  `test_member_with_a_corrupt_audit_entry_is_replaced`.
- **Cost.** One more range in each scrub.
