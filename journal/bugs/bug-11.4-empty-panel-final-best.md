# 11.4 The untrained model was final while the panel was empty

- **Found by:** the study tester, a model.
- **Symptom:** While the held-out dataset was unavailable, `undecided_versions` was empty. `best` changed later.
- **Cause:** Only present members were awaited, and the latest version stayed open for ever.
- **Fix:** The root awaits a panel that has shrunk or is empty. A finished task with `best_metric` accepts no result once it is decided. A cancelled task lists the version that it may still publish as undecided. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_versions_await_a_panel_whose_dataset_is_unavailable`.
- **Cost:** It waits for cluster version 5. `wait_for_task` waits up to 24 hours for a task that no box can evaluate.
