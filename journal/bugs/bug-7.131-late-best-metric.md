# 7.131 A later `best_metric` preferred a version with an infinite loss

- **Found by:** the tester of clients, a model.
- **Symptom:** A version omitted one box's infinite training loss without listing it, and was the best once `best_metric` was set.
- **Cause:** Only the current `best_metric` had a marker in grants, and a count in the version.
- **Fix:** Every scalar has both.
- **Test:** `test_non_finite_training_metric_is_no_advantage_for_a_later_best_metric`.
- **Cost:** A ticket lists a marker for each scalar. To bound its size, a merged job with over 128 distinct scalars has markers for the first 128 and for each `best_metric`.
