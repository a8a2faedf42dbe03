# 15.2: A comparison does not mark a task that diverged after its best version

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Compare tasks, of which one falls fastest and then reports NaN.
- **Expected.** Its row is marked, also in `task compare`.
- **Symptom.** It is first, with no mark. A run that reaches 1e7 flattens all other curves.
- **Cause.** A row looked only at its own version.
- **Fix.** A row has `non_finite_version` if the latest measured version reports a loss, or the compared metric, that is not finite. The page and the CLI mark it and warn. The overlay's axis omits values over 10 times the median line's largest, and says so with `≥`. A task that grows without reaching infinity gets no mark, because no threshold suits every metric.
- **Tests.** `api/test_dashboard_failures.py::test_comparison_marks_a_task_that_diverged_after_its_best_version`, `test_large_value_and_long_names_leave_the_comparison_readable`. The first was a strict xfail.
- **Cost.** None measured.
