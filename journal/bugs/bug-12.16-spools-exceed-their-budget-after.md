# 12.16: Spools exceed their budget after `cell add`

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** After `cell add`, the spools exceed their budget.
- **Cause.** `Worker.__init__` reads its part once.
- **Fix.** A worker reads its part of the budget, and of the disk, at each maintenance. Uploads that it has already admitted finish.
- **Tests.** `cells/test_spool_budget.py::test_spools_fit_the_budget_after_a_cell_is_added`, which was a strict xfail. It now waits for the result instead of sleeping for 2 s.
- **Cost.** None.
