# 16.11: After 10,000 enrolments the cluster forgot its users

- **Found by** the limits tester, a model.
- **Symptom.** It confirmed the revocation of a mistyped name, and said that a tenant had no member.
- **Cause.** Both checks read the audit log, in which each enrolment takes one of 10,000 entries.
- **Fix.** From cluster version 5 they use the record of users of [8.11](bug-8.11-rotation-omits-users.md), which now also has the members' tenants.
- **Tests.** `api/test_outdated_certificates.py::test_names_are_checked_after_their_audit_entries_are_dropped`, which failed before.
- **Cost.** One field in the state. If the audit log was full before the raise, any user's name is still accepted.
