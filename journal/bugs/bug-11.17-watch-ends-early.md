# 11.17: `watch_task` ended before the last version

- **Found by** the cells tester, a model.
- **Symptom.** With two leaders' link cut, the watch of a cancelled task returned nothing, and version 1 followed.
- **Cause.** `get_task` had the cells' present counts of open leases, but the round's boxes from their last reports. An update that was acknowledged in between was in neither.
- **Fix.** The round's boxes come from the same answers. A cancelled task is reported only once every cell has its last definition, since a cell may otherwise still grant. Both are in the server, so earlier SDKs gain too.
- **Tests.** `test_lagging_cells.py::test_cancelled_task_counts_receipts_that_are_in_no_report` and the test after it.
- **Cost.** `get_task` of a just cancelled task waits for a cut link, and can fail as `unavailable`.
