# 7.3 A box sent an update again after its policy had forbidden it

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A gateway held an update, the site removed the tenant, and the gateway stopped. The
  box uploaded the update to the cluster.
- **Cause:** A policy change reached only running leases. A resend was also missing from the egress
  log.
- **Fix:** `Box.abandon_leases` covers unanswered updates. It prevents a resend and interrupts one
  in progress. The box still asks for the answer. Each resend is logged.
- **Test:** `tests/agent/test_reloading.py`: `test_update_is_resent_only_under_its_rules`.
- **Cost:** Such an update is lost if its worker fails.
