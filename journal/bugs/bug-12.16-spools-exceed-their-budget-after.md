# 12.16: Spools exceed their budget after `cell add`

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** After `cell add`, the spools exceed their budget.
- **Cause.** `Worker.__init__` reads its part once.
- **Fix.** None has been tried. It is open.
- **Tests.** `cells/test_spool_budget.py::test_spools_fit_the_budget_after_a_cell_is_added`, as a strict xfail.
