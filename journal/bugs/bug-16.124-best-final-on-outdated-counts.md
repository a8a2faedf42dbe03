# 16.124 With cells, a cancelled task could call `best` final and then publish

- **Found by:** a tester, a model, by reading. Another reproduced it with three cells' state machines, but not on real processes, where it needs a cancellation between a cell's lease and its next report.
- **Symptom:** `undecided_versions` was empty and a pull of `best` gave no warning. Another cell's acknowledged update then caused a further version.
- **Cause:** The root took a missing count of the other cells, or one from before the cancellation, as proof that they expected no update.
- **Fix:** The next version is undecided until every cell has reported after the cancellation. The round's seal already had that rule, and both now use `Job.are_other_cells_idle`.
- **Test:** `cells/test_lagging_cells.py::test_best_of_a_cancelled_task_is_undecided_until_every_cell_has_reported`, which failed before.
- **Cost:** `best` is final one report later, and not while a cell is unreachable.
