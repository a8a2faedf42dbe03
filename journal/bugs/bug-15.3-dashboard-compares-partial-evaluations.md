# 15.3: The dashboard compares partial evaluations

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Compare running tasks with `evaluation_box_count = 5`.
- **Expected.** The figures and warnings of `task compare`.
- **Symptom.** A partial mean (1.919 for 1.621) or a dash, and no warning.
- **Cause.** The page had a second, simpler selection in JavaScript.
- **Fix.** `protocol/comparison.py` computes the rows and warnings. The SDK calls it, and so does `GET /v1/comparison` for the page, whose own selection is deleted. The SDK does not use the route: it also compares AUROCs and over 16 tasks, and works with 0.5.0.
- **Tests.** `api/test_dashboard_failures.py::test_comparison_shows_the_latest_complete_evaluation`. The first was a strict xfail.
- **Cost.** One request for each shown metric. The xfail replaced the page's list of versions, which the server now reads, so its set-up moved to the server. `test_diverged_tasks.py` expected `0.375 (base)` at the latest version, and now expects the CLI's row.
