# 7.155: reinstating a mistyped name succeeded

- **Found by** a tester, a model, by reading.
- **Symptom.** `revocation remove` printed "Reinstated", and the intended name stayed revoked.
- **Cause.** Only revocations checked the name.
- **Fix.** A name that is not revoked is `not_found`, unless the audit log has its reinstatement, because the command
  must be repeatable after `unavailable`.
- **Tests.** `api/test_credentials.py::test_only_a_revoked_name_is_reinstated`, and a run on real processes.
- **Cost.** A program that reinstates names which were never revoked must handle `not_found`, or set `force`.
- **Duplicate.** The tester of the operator's tools, a model, showed it on real processes as 7.182.
