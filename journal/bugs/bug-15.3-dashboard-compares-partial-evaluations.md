# 15.3: The dashboard compares partial evaluations

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Compare running tasks with `evaluation_box_count = 5`.
- **Expected.** The figures and warnings of `task compare`.
- **Symptom.** A partial mean (1.919 for 1.621) or a dash, and no warning.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_comparison_shows_the_latest_complete_evaluation`, as a strict xfail.
