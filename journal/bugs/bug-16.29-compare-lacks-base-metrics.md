# 16.29: `task compare` found no training metric of NVFlare tasks

- **Found by** a tester of the fixes, a model.
- **Symptom.** Two finished NVFlare tasks without `best_metric` gave "no compared version has metric 'loss'". Release 0.5.0 ranked them.
- **Cause.** It read the latest version, which has no training metrics since those of an NVFlare script count for the received version.
- **Fix.** It reads the last version that has them.
- **Tests.** `core/test_base_metrics.py::test_comparison_ranks_the_latest_version_that_was_measured`, which failed before.
- **Cost.** One more request for each such task.
