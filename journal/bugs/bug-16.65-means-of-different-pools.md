# 16.65 With `min_sum_size`, an evaluator's outage made a worse version the best

- **Found by:** the clients tester, a model, on real processes.
- **Symptom:** The box with the hardest data was down for 45 s. A version's mean of two boxes beat the true best's mean of three, whose model was deleted without a warning. A change of a `config` key that `evaluate` reads did the same without a fault.
- **Cause:** The fallback of [11.8](bug-11.8-pooled-change-disables-stopping.md) compared the common boxes, whose values were means of different pools. The site may evaluate no version twice, so no pair can be made.
- **Rejected on paper:** To skip every such version would freeze the best one for good when a box never returns. To keep one best version for each pool leaves the question of which one `best` names.
- **Fix, [since replaced](../pooled-best.md):** A chained index adds up the differences between consecutive versions. The step across a change of boxes or settings is unknown: it counts as 0, or as its raw value if that is worse, since the model may have diverged then. A version wins only by the worse estimate. The first version with the new boxes is listed in `skipped_versions`, and so is any on which the estimates disagree, so a pull warns. A plateau since the change still stops the task early.
- **Tests:** `core/test_incomparable_versions.py`. `test_ranking.py::test_no_two_means_of_a_version_share_a_box[abc]` expected such a comparison, and now expects the skip.
- **Cost:** A standing keeps one version's results. It is an estimate: if the step at the change was a true improvement, or was a true worsening that the new boxes hid, the choice can be wrong by that step. If an easy box leaves for good, the best version can stay an earlier one, with the warning. Any change of `config` costs such a panel one version that cannot become the best.
