# 16.102 A large `min_sum_size` panel kept its first version as the best

- **Found by:** a tester, a model, as a lead from reading. The developer of `best`, a model, reproduced it on generated tasks, not on real processes.
- **Symptom:** With 300 boxes, of which 2% miss each version, `best` was right in none of 100 tasks. It stayed near version 0, every other version was skipped, and a skipped version does not count toward early stopping.
- **Cause:** No two versions had the same boxes, so every step was unknown, and an unknown improvement counted as 0.
- **Fix:** [An estimate of the boxes' offsets](../pooled-best.md), in which one box of hundreds explains little. Early stopping accepts the estimate one version later.
- **Test:** `core/test_incomparable_versions.py::test_panel_with_other_boxes_for_each_version_finds_the_best_one_and_stops_early`.
- **Cost:** Such a task keeps 5 more models, and still lists most versions as skipped, since no result proves them worse.
