# 7.102: a restore after shrinking lost a revocation

- **Found by** a developer, a model, from a lead.
- **Symptom.** On real processes, two of five coordinator processes were paused, a user was revoked, and two of the other
  nodes were removed. A restore with the paused ones' `access.json` succeeded without the revocation.
- **Cause.** Two records were a majority of three nodes, but not of the five that had confirmed the revocation.
- **Fix.** If no record was saved after the last removal, a restore needs those of all coordinators. The same case is
  now refused, and keeps the revocation with the third file.
- **Test.** `deployment/test_restore_sequences.py::test_restore_after_shrinking_keeps_a_revocation_that_three_of_five_saved`.
- **Cost.** A cluster that stops within about 2 s of any node's removal needs every coordinator's file.
