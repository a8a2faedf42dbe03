# 16.64 The gateway of a revoked site kept the cluster at version 4

- **Found by:** the operator's tester, a model, on real processes, from an earlier lead.
- **Symptom:** The status asked to start or revoke a gateway that was already refused.
- **Cause:** The list of gateways omitted those revoked by name, but not by site.
- **Fix:** It omits both. The other readers of revoked boxes already check the site.
- **Test:** `api/test_outdated_certificates.py::test_gateway_of_a_revoked_site_is_not_listed`.
- **Cost:** None.
