# 11.12 An added scalar had the mean of only the later boxes

- **Found by:** the study tester, a model.
- **Symptom:** One box's 0.95 was shown as the mean of two, which is 0.635.
- **Cause:** A change of `scalars` did not count as a change of the evaluation.
- **Fix:** It does now, so a version's mean takes no result after it. A task that only evaluates must continue, so it omits each scalar that some of its leases did not declare, and the change warns. Evaluating again was rejected: a box of a site with `min_sum_size` must not enter a second mean. The script now ends where `compare_tasks` refuses the absent metric. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_no_mean_has_a_scalar_that_only_some_leases_declared`.
- **Cost:** It waits for cluster version 5. The added scalar needs a fork.
