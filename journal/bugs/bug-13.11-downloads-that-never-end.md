# 13.11: Two downloads never ended

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A box whose `cache_mb` was below a task's frozen tensors downloaded them for ever. A bundle's download starts again after each dropped connection.
- **Cause.** A download of frozen tensors that ended between two leases was pinned by nothing. A bundle is one request without a range.
- **Fix.** A fetched file stays until a lease has found it, for at most an hour. **The bundle's download is still open.**
- **Tests.** `agent/test_policy_limits.py`, whose cases failed before.
