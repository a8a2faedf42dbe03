# 16.21 A comparison counted results that were in no mean

- **Found by:** a tester of the fixes, a model.
- **Symptom:** `task compare` ranked one site's mean of 0.10 against two sites' 0.37, without its warning of different sites. The second site had later evaluated that best version, only to compare it with a new one.
- **Cause:** The fix of 11.14 counted all of a version's results by site, also those after its mean was complete and those of boxes without rows.
- **Fix:** It counts the reports in the sites' means. If a site permits no mean, it counts the first `evaluation_count` results that have rows.
- **Test:** `tests/core/test_key_effects.py:test_comparison_counts_only_the_results_in_a_mean`.
- **Cost:** None.
