# 7.38 A gateway had no link when an added coordinator led

- **Found by:** the operator's tools tester, a model.
- **Symptom:** After growth to five coordinators and a failover, a site was offline for up to 600 s.
- **Cause:** The saved coordinators were refreshed only every 600 s.
- **Fix:** The first worker refreshes them every second while it has no link.
- **Test:** `tests/gateway/test_partial_failures.py:test_only_a_gateway_without_a_link_asks_for_the_coordinators`.
- **Cost:** One request a second from each gateway during an outage.
