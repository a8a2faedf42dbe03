# 11.21: a drain and the best model needed every cell

- **Found by** the cells tester, a model.
- **Symptom.** While a cell was down, a drain failed without being committed, and `model pull --version best` failed.
- **Cause.** The drain first asked every cell to expire its inventories. The SDK called `get_task`, which adds up the cells, only to warn of undecided versions.
- **Fix.** The cells expire their inventories after the commit. The pull and both exports use `get_task` with `root_only`.
- **Tests.** `test_cluster.py::test_changes_are_pending_and_models_readable_while_a_cell_is_down`.
- **Cost.** One query parameter. The SDK of 0.5.0 still needs every cell for the best model.
