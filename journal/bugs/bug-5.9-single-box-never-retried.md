# 5.9 A fleet of one box stopped retrying

- **Found by:** the replay tester, a model.
- **How it showed:** a failed lease was not retried until the cluster time reached a power of 2.
- **Cause:** the sweep computed `int((now - (now - seconds)) / seconds * box_count)`, which rounding made 0.
- **Fix:** the fraction of a pass is capped at exactly 1 before the time is.
- **Test:** `tests/scheduling/test_recovery.py`: `test_only_box_of_a_fleet_retries_after_each_backoff`. It failed first, and the script now passes.
- **Cost:** none.
