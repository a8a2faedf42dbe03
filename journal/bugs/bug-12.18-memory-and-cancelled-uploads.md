# 12.18: An aggregation exceeds the memory budget, and a cancelled task keeps spool

- **Found by** the review of release 0.5.0, by models.
- **Symptom.** The first part is 4.4. A cancelled task's partial uploads also stay until their leases' deadlines.
- **Cause** of the second: only an upload's deadline, or another upload's need, freed its space.
- **Fix.** A worker drops a revoked lease's upload once it has no connection. The leader also sends the revocation to the lease's upload worker, if that is not the box's own. An order is no part of the log, so no format changes. A box that has failed over to a third worker still leaves its part there until the deadline. 4.4 stays open.
- **Tests.** `aggregator/test_cancelled_uploads.py`, which was a strict xfail. It now polls instead of sleeping for 2 s.
- **Cost.** One more order for some revocations.
