# 12.18: An aggregation exceeds the memory budget, and a cancelled task keeps spool

- **Found by** the review of release 0.5.0, by models.
- **Symptom.** The first part is 4.4. A cancelled task's partial uploads also stay until their leases' deadlines.
- **Fix.** Open. None has been tried for the uploads.
- **Tests.** `aggregator/test_cancelled_uploads.py`, and that of 4.4, as strict xfails.
