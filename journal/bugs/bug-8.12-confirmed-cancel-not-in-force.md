# 8.12: a confirmed `pause` or `cancel` was not in force in a cell

- **Found by** the cells tester, a model.
- **Symptom.** With the link between two leaders cut, both commands succeeded, and the cell kept granting.
- **Cause.** Only six listed actions had to be acknowledged. The others took a late or unlinked cell for success.
- **Fix.** The list is inverted: every action waits for every cell, unless no cell can act against it. Otherwise it fails as `unavailable` and says that it is pending, which earlier SDKs also treat as a failure. A repetition waits only for the messages of its first attempt. Of the same kind: a move ended before its target had committed it, a cell could still run a bundle that it had declared unused, and a submission did not say that a cell lacks it.
- **Tests.** `test_lagging_cells.py`: its first three tests. `test_cluster.py::test_changes_are_pending_and_models_readable_while_a_cell_is_down`.
- **Cost.** While a cell is down, `resume`, `update`, `delete` and weights report an error although they are committed.
