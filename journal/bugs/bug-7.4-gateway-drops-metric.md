# 7.4 One box without a metric erased its sum's metric

- **Found by:** the clients and connectors tester, a model.
- **Symptom:** A version's loss was 5.0 instead of 2.0.
- **Cause:** `_pool_scalars` kept only the names that every member had. Affinities had the same rule.
- **Fix:** A value leaves if k members have it, and only they carry the mean. The converse was also wrong: since members have their own sample counts, a head could be one box's. `omit_rare_heads` gives it no weight.
- **Test:** `tests/gateway/test_rules.py:test_value_leaves_if_min_sum_size_members_have_it`, `test_head_of_too_few_boxes_has_no_weight_in_the_sum`.
- **Cost:** The cluster learns which boxes reported a name.
