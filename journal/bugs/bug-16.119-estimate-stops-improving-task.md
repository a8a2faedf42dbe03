# 16.119 The estimate for `min_sum_size` means stopped a task that was improving

- **Found by:** a tester of the fix of [16.102](bug-16.102-large-pool-keeps-first-version.md), a model, on real processes. That fix caused it.
- **Symptom:** The loss fell with every version, and `early_stopping_versions` was 1. `config` changed at version 2, and one of three evaluators missed version 3. The task finished there with version 1 as `best`, instead of version 8.
- **Cause:** Early stopping accepted the estimate one version after the usual one, even if that step too was across a change and said nothing about the model.
- **Fix:** The estimate stops a task only at a step that is no improvement, with the same settings and so few changed boxes that their offsets vary less than the score. That is one box of 20, or 25 of 100.
- **Test:** `core/test_incomparable_versions.py::test_improving_task_does_not_stop_after_consecutive_changes`, which failed before.
- **Measured:** Of 75 generated tasks that always improve, with 3 to 6 boxes, outages and changes, 4 stopped before the fix. None of 180 does after it.
- **What failed:** With the learned offsets' variances, 2 of 180 still stopped, because an offset that was learned from one step contains that step's improvement.
- **Cost:** A small mean whose boxes or settings change with every version stops only when two versions are comparable.
