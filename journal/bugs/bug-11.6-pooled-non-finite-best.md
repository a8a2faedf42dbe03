# 11.6 An infinite loss at a site with min_sum_size won

- **Found by:** the study tester, a model.
- **Symptom:** A version with losses of infinity and 25 at one site became `best`.
- **Cause:** Only one finite value remained, so the gateway omitted the mean. The comparison then dropped the whole site, with its marker of the infinite value.
- **Fix:** The markers of pooled boxes count whether or not their mean can be paired. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_non_finite_result_in_a_mean_of_too_few_boxes_is_no_advantage`.
- **Cost:** It waits for cluster version 5.
