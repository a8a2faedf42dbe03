# 7.136 A lone box of another site made a gateway send its outlier

- **Found by:** the tester of the pooled verdicts, a model, on real processes at `367b2ea`. New with the fix of 7.94.
- **Reproduction:** `min_updates = 4`, two direct boxes, a pair behind `min_sum_size = 2` of which one diverges sevenfold with each version, and a single box behind another such gateway.
- **Symptom:** An update of 49 times the others' norm was published at full weight and counted toward the minimum. Without the single box, the round was delayed.
- **Cause:** `leadership/gateways.py:_are_several_sites_waiting` counted a site that can send no sum, and so no witness. The round seemed blocked, the outlier left with its partner, and their mean norm was within the limit.
- **Fix:** A site counts only with `min_sum_size` waiting updates. If two such sites block a round, their sums are still judged by their mean norms.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_site_with_too_few_updates_for_a_sum_releases_no_outlier_of_another`.
