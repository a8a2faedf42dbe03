# 7.135 The timeout of `evaluate` ignores borrowed uplink

- **Found by:** a model, as a lead; the agent's developer, a model, reproduced it. The fix of K16 caused it.
- **Symptom:** With a small slice on an idle uplink, a healthy `evaluate` got as little as a tenth of its lease.
- **Cause:** The expected upload time used the slice of the grant, whatever the lease could borrow or had got since.
- **Fix:** It uses the rate that the lease gets if all running leases upload at once with their present slices.
- **Test:** `tests/agent/test_failures.py::test_evaluation_timeout_counts_borrowed_uplink`, which failed before the fix.
- **Limits:** A lease that starts later can take that uplink, so an upload after a hung `evaluate` can expire.
- **Rejected:** Expecting the whole uplink would cause that expiry on any box with concurrent uploads.
