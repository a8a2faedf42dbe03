# K45 Tasks that compete for a few boxes in each cell miss the share (narrowed)

- **Found by:** a model, in a simulation of `national` with 1,500 boxes on eight cells.
- **How it showed:** five tasks of a dataset with 37 boxes had 0.78 to 0.88. On one cell the worst share is 0.96.
- **Cause:** such a task is entitled to a quarter of a slot in each cell, and each cell may be half a lease behind. All cells order the tasks alike, so their errors add up.
  Every lease is also a large surplus in its cell, so 27% of all leases were suspended, against 2% on one cell.
- **Fix:** an asynchronous task's small entitlement is divided in [whole leases](../cell-quotas.md#whole-leases). The test's worst share rose from 0.56 to 0.945.
  Two biases toward an earlier lease, by the cell's fraction of the entitlement, had moved a smaller case only from 0.82 to 0.83.
- **Still open:** with synchronous tasks among them, the worst share is 0.83 to 0.89, against 0.93 on one cell. The worst window of 40 minutes had 0.87, and one of two runs with short leases 0.84.
  Moving that dataset's sites to one cell avoids the division.
- **Test:** `tests/cells/test_whole_leases.py`, and `tests/scheduling/test_small_cells.py`, whose synchronous case is a strict expected failure.
- **Cost:** about a half more suspensions in the first ten minutes. Such a task trains in fewer cells within a window.
