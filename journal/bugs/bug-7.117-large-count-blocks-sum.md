# 7.117 A sample count over 10⁸ kept a pooled sum from forming

- **Found by:** a lead from reading the code, followed up on the state machine by the developer of the gateway fixes, a model.
- **Symptom:** With `min_sum_size = 2`, the updates of boxes with 2 × 10⁸ and 5 × 10⁷ samples never left.
- **Cause:** Counts on the two sides of 10⁸ could not share a sum, whether or not one was an outlier.
- **Fix:** The gateway groups by verdict, and a node no longer refuses such a sum.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_sample_counts_on_both_sides_of_the_unchecked_maximum_share_a_sum`.
