# 13.11: Two downloads never ended

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A box whose `cache_mb` was below a task's frozen tensors downloaded them for ever. A bundle's download started again after each dropped connection.
- **Cause.** A download of frozen tensors that ended between two leases was pinned by nothing. A bundle was one request without a range.
- **Fix.** A fetched file stays until a lease has found it, for at most an hour. An agent asks for the rest of a bundle with `Range`, and starts again if an earlier coordinator sends all of it. It keeps one incomplete archive in memory between attempts.
- **Tests.** `agent/test_policy_limits.py` and `api/test_bundle_download.py`, whose cases failed before, and `api/test_bundle_ranges.py`.
- **Cost.** A coordinator reads the skipped part from its holder again, to check the digest.
