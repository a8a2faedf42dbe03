# 7.115 A sum that would corroborate an outlier was deferred indefinitely

- **Found by:** the seeded comparison of runs with and without gateways. The fix of 4.11 introduced it, and no release has it.
- **Symptom:** After a jump in the learning rate, a round whose `min_updates` needed every box never ended.
- **Cause:** The first box counted as an outlier, so the round seemed to lack a box even with the site's sum, and the leader deferred the sum for a further box. That sum was the witness that the first box needed.
- **Fix:** `core/updates/unacknowledged.py` and `leadership/gateways.py` count a round's outliers among the boxes that may yet count.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_sum_that_corroborates_an_outlier_of_its_round_does_not_wait_for_another_box`.
