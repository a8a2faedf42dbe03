# 11.3 Three quick failures ended the evaluation of the last version

- **Found by:** the followups tester, a model.
- **Symptom:** The held-out data was unreadable for 12 s. The last version was never evaluated, and `best` was final without it.
- **Cause:** The attempts were bounded by their number, and three took 6 s.
- **Fix:** They are bounded by time: 300 s after the third failure, or 30 s for a box that has never had a result. A finished task retries at least every 30 s. See [the design](../evaluation-record.md).
- **Test:** `tests/core/test_evaluation_record.py:test_last_version_is_retried_until_the_timeout`.
- **Cost:** It waits for cluster version 5. `wait_for_task` waits that long for an `evaluate` that keeps failing.
