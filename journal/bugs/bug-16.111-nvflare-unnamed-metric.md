# 16.111 An NVFlare script whose metric is a plain number failed every lease

- **Found by:** the client tester, a model, on real processes. The form in `meta` was a regression of this round; 0.5.0 also failed with `@flare.evaluate`.
- **Symptom:** Every lease ended with `TypeError`.
- **Cause:** The runner converts a result as NVFlare's server does, and its `FLModel` accepts only a dictionary of metrics.
- **Fix:** A metric without a name is skipped, as a list is. Both scripts now publish.
- **Test:** `agent/test_nvflare_runner.py::test_metric_without_a_name_is_skipped`.
- **Cost:** The number is no scalar of the task, because a site permits scalars by name.
