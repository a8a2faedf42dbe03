# 16.78 With `min_sum_size`, `best` stayed at an outage's last version

- **Found by:** a tester of the fixes, a model, on real processes. The fix of [16.65](bug-16.65-means-of-different-pools.md) was incomplete.
- **Symptom:** A task improved with each of 26 versions, and its hardest evaluator was down for 45 s. `best` stayed at version 13, the last without that box. Versions 14 to 26 were listed as skipped, and their models were deleted in turn.
- **Cause:** Version 13 had rightly won. The box's return then raised the mean, which counted as a divergence that later versions had to make up.
- **Fix:** A standing keeps the results of the last 4 earlier best versions that had other boxes or settings. A version with the same boxes as one of them is compared through it.
- **Tests:** The last four cases of `core/test_pool_chain.py::test_means_of_different_boxes_are_not_compared`.
- **Measured:** In 150 generated tasks with one or two outages, the choice was wrong in 47 before and 19 after. It was wrong by more than the steps at the changes in 16 and 2. Each wrong choice had a warning.
- **Cost:** Up to 4 more versions' results in a standing. An improvement at the start of the outage is credited to the version at its end.
- **Real run:** With two cells and a node killed during the outage, `best` was version 26.
- **Still open:** A version cannot win while an easy box is away, unless it makes up that box's absence. A harder box that joins for good has the same effect. At the change, a divergence gives the same means, so a fix must keep a second model until the box returns. That was not built. `test_best_version_is_found_while_an_easy_box_is_away` is a strict xfail, and was not run on real processes.
