# 4.18 Adding a digest to the policy killed another bundle's lease

- **Found by:** the agent tester, a model.
- **Symptom:** The running lease ended as `revoked`.
- **Cause:** `select_rules` compared whole tables. The edit also restarted the availability check,
  which withdrew the offer meanwhile.
- **Fix:** It compares what applies to the lease: its digest, its scalars, whether it meets
  `[privacy]`, and the datasets that its sandbox hides. A check restarts only for keys that it
  reads.
- **Test:** `tests/agent/test_reloading.py`:
  `test_edit_stops_only_the_leases_whose_rules_it_changes`.
- **Cost:** None.
