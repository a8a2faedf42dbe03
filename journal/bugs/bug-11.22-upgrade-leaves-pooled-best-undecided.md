# 11.22 After an upgrade from 9d0441e, a pooled task never decided its best version

- **Found by:** the followups tester, a model.
- **Symptom:** The task never stopped early, and `best` was never final.
- **Cause:** Format 3 stored no result of a single box, and a site with `min_sum_size` cannot evaluate the version again. The ranking waited for those pairs.
- **Fix:** As for 11.8: once nothing is owed, the versions are compared by their means. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_upgrade.py:test_stored_mean_of_a_site_with_min_sum_size_is_compared_without_pairs`.
- **Cost:** It waits for cluster version 5.
