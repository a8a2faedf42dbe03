# K45 Tasks that compete for a few boxes in each cell miss the share (open)

- **Found by:** a model, in a simulation of `national` with 1,500 boxes on eight cells.
- **How it showed:** five tasks of a dataset with 37 boxes had 0.78 to 0.88. On one cell the worst share is 0.96.
- **Cause:** such a task is entitled to a quarter of a slot in each cell, and each cell may be half a lease behind. All cells order the tasks alike, so their errors add up.
  Every lease is also a large surplus in its cell, so 27% of all leases were suspended, against 2% on one cell.
- **Fix:** none yet. Two biases toward an earlier lease, by the cell's fraction of the entitlement, moved the worst of a smaller case from 0.82 to 0.83.
  Giving a small task to fewer cells, in rotation, was not built. Moving that dataset's sites to one cell avoids the division.
- **Test:** `tests/scheduling/test_small_cells.py`, a strict expected failure on eight cells.
