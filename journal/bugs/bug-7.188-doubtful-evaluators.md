# 7.188 Evaluations that could not count took the place of those that could

- **Found by:** a tester of clients, a model.
- **Symptom:** On two sites of two boxes with `min_sum_size = 2`, `evaluation_box_count = 1` evaluated no version but the last, with no error, and 3 gave 2 results. Without gateways, one of three boxes without held-out samples left 6 of 9 versions with 1 of 2 results.
- **Cause:** A grant counted every leased evaluation. The other boxes got leases that only train, and a box trains a version once, so none could replace the missing result.
- **Fix:** For a training lease, the count leaves out the boxes whose pool is still too small, and those whose last evaluation lacked a result (format 3). One such box does not replace another, so an `evaluate` that fails everywhere runs in at most twice the requested number of concurrent leases. It costs up to `min_sum_size` - 1 unused evaluations at each site for each version. Asking only the first evaluator's site to fill its pool was rejected on paper, because that site may have no further box.
- **Test:** `tests/core/test_doubtful_evaluators.py`.
- **Limit:** The version on which a box first fails can still lack that result, if every other box already has its lease.
- **Failed attempt:** A build granted one spare evaluation while any was outstanding. The expected failure passed, but two first failures still left the version without a result. Healthy tasks were evaluated by more than `evaluation_box_count` boxes, at the cost of their share, and 8 cases of this test file failed.
- **Not built:** A lease that only evaluates, for a box that has trained. The failure arrives with the lease's release, when the round may be complete, so the lease would need an earlier version. Grants, demand and retention know only the latest.
- **Expected failure:** `core/test_doubtful_evaluators.py::test_version_on_which_a_box_first_fails_has_a_result`.
