# 11.8 With min_sum_size, a change of config disabled early stopping

- **Found by:** the study tester, a model.
- **Symptom:** The task trained to `max_versions`, and `undecided_versions` never became empty.
- **Cause:** A defeat needed pairs with equal settings, and such a site evaluates no version twice.
- **Fix:** A version is decided once the cells owe nothing. Without pairs it is compared on the common boxes, or else by the means. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_change_of_config_at_a_site_with_min_sum_size_still_stops_early`.
- **Cost:** It waits for cluster version 5. Comparing values of two settings was wrong, and [16.65](bug-16.65-means-of-different-pools.md) replaced it.
