# 7.121 A provisional outlier deferred the sum that would corroborate it

- **Found by:** the tester of clients, a model.
- **Symptom:** Three boxes sent equal, large first updates, two of them behind `min_sum_size = 2`. With `min_updates = 3`, nothing was published.
- **Cause:** `is_sum_premature` counted the provisional outlier as missing, and so deferred its only witnesses.
- **Fix:** 3f760b7, made independently, counts the round's outliers as boxes that the sum may admit. The case then passed on real processes.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_sum_that_corroborates_an_outlier_of_its_round_does_not_wait_for_another_box`.
