# 16.58 With base scalars, a partial mean deleted the true best version

- **Found by:** the clients tester, a model, on real processes and with a real NVFlare script.
- **Symptom:** Two of three boxes were late for one round. The third box's loss made that version the best, the true best was deleted, and the late losses then made the winner worse.
- **Cause:** A version was ranked from its first scalars, although more arrive with the next `max_staleness` versions. Early stopping had the same mistake.
- **Fix:** While the best version's metrics can still change, the best of the settled versions keeps its model too. Early stopping counts only settled versions.
- **Tests:** `core/test_base_metrics.py::test_partial_mean_does_not_delete_the_best_version`, `test_partial_mean_does_not_stop_an_improving_task`.
- **Cost:** Such a task stops `max_staleness` versions later. With `retain_versions` at or below `max_staleness`, which the manual advises against, it can hold one model more than its quota reserves.
