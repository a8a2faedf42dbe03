# 2.16 `max_sample_count` capped a pooled evaluation as one box's

- **Found by:** the sites tester, a model.
- **Symptom:** Three boxes with loss 1 behind a gateway and one with loss 5 did not give 2.
- **Cause:** The cap applied to the total sample count, and the gateway's mean ignored it.
- **Fix:** The gateway weights each box by its capped count, and the leader counts each box separately.
- **Test:** `tests/core/test_min_sum_size.py:test_every_box_counts_once_with_its_own_cap_in_any_order`.
- **Cost:** None.
