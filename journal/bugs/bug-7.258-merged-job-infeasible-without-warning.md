# 7.258 A merged job that no box can run got no warning

- **Found by:** the core tester, a model, with random task actions on a real cluster.
- **Symptom:** Two members each fit the fleet. Merged, they had one's `train_seconds` and the other's `max_staleness`, and no box was eligible. Both submissions said `expected_share` 1 without a warning, and so did a change that stopped both.
- **Cause:** `check_feasibility` saw only the task's own spec.
- **Fix:** If the task passes alone, a submission and a change also check the combined spec and sizes. Such a job still does not run: a merged job follows its strictest keys.
- **Test:** `tests/api/test_merged_limits.py`.
- **Cost:** One more pass over the fleet for a member's submission or change.
- **Follow-up:** a second tester read the change, and ran its tests. Nothing was found.
