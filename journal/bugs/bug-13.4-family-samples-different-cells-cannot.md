# 13.4: A family with samples in different cells cannot train merged

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** A family whose members have samples in different cells cannot train merged.
- **Cause.** `_is_member_scarce` counted only its own cell's boxes with samples, so each cell refused its updates and waited for the other's.
- **Fix.** `RoundCount.sampled_counts` has each cell's further boxes with samples, up to the number that the round lacks.
- **Tests.** `cells/test_cluster_wide_rules.py::test_merged_update_counts_if_its_empty_member_has_samples_elsewhere`, and `cells/test_comparison.py`.
- **Cost.** A report of a merged job visits about `min_updates` boxes, or all if a member is scarce. It waits for cluster version 5.
