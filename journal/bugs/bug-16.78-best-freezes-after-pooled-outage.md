# 16.78 With `min_sum_size`, `best` stayed at an outage's last version

- **Found by:** a tester of the fixes, a model, on real processes. The fix of [16.65](bug-16.65-means-of-different-pools.md) was incomplete.
- **Symptom:** A task improved with each of 26 versions, and its hardest evaluator was down for 45 s. `best` stayed at version 13, the last without that box. Versions 14 to 26 were listed as skipped, and their models were deleted in turn.
- **Cause:** Version 13 had rightly won. The box's return then raised the mean, which counted as a divergence that later versions had to make up.
- **First fix, since replaced:** A standing keeps the results of the last 4 earlier best versions that had other boxes or settings. A version with the same boxes as one of them is compared through it.
- **Tests:** Cases of `core/test_incomparable_versions.py::test_means_of_different_boxes_are_not_compared`.
- **Measured:** In 150 generated tasks with one or two outages, the choice was wrong in 47 before and 19 after. It was wrong by more than the steps at the changes in 16 and 2. Each wrong choice had a warning.
- **Cost:** Up to 4 more versions' results in a standing. An improvement at the start of the outage is credited to the version at its end.
- **Real run:** With two cells and a node killed during the outage, `best` was version 26.
- **What it left:** A version could not win while an easy box was away or after a harder one had joined, and its model was deleted.
- **Second fix:** [Every unbeaten version keeps its model](../pooled-best.md), and an estimate only selects `best` among them. `test_best_version_is_found_while_an_easy_box_is_away` was a strict xfail, and passes.
- **Found on real processes:** While a dead box was still owed, more than 10 versions waited, and the thinning of that backlog dropped the true best. It now drops the best of equal pools last: `test_backlog_behind_an_offline_box_keeps_the_best_of_its_means`.
- **Still open, with a proof:** `best` can be the wrong one of the retained versions. `test_best_version_is_found_if_the_model_diverges_exactly_during_an_outage` is a strict xfail.
