# 15.2: A comparison does not mark a task that diverged after its best version

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Compare tasks, of which one falls fastest and then reports NaN.
- **Expected.** Its row is marked, also in `task compare`.
- **Symptom.** It is first, with no mark. A run that reaches 1e7 flattens all other curves.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_comparison_marks_a_task_that_diverged_after_its_best_version`, as a strict xfail.
