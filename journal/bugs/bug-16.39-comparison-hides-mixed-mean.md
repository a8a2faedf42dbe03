# 16.39 A comparison listed one config for a mean of two

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A task that only evaluates had one result, 1, when its filter was corrected, and then got another, 2. `task compare` showed 1.5 with the first config and no warning.
- **Cause:** Such a task continues its mean after a change. Only the change's reply said so. Since [16.19](bug-16.19-corrected-filter-is-never-evaluated.md), that includes a finished task.
- **Fix:** The listing of results says whether a task's results have several revisions, and the comparison warns of it.
- **Test:** `tests/core/test_key_effects.py::test_comparison_warns_of_a_mean_that_two_configs_made`, which failed before.
- **Cost:** One pass over the results of each task that only evaluates.
- **Limit:** The MLflow export and the dashboard do not warn.
