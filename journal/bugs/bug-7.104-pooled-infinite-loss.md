# 7.104 With `min_sum_size`, an infinite training loss made its version the best

- **Found by:** the tester of clients, a model.
- **Symptom:** One of three boxes had an infinite loss. The version became `best`, with no error.
- **Cause:** The gateway pooled the `not_finite` marker like a value, so it omitted a marker that fewer than k boxes had.
- **Fix:** `_pool_scalars` keeps each report's markers, for updates as for evaluations.
- **Test:** `tests/gateway/test_rules.py:test_pooled_update_keeps_its_non_finite_marker`.
- **Cost:** The cluster learns which box's scalar was not finite.
