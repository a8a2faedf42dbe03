# 5.1 A restart made a slow estimate permanent

- **Found by:** the history tester, a model.
- **How it showed:** after a restart, boxes that had been slow once got no lease again. The share was 0.53.
- **Cause:** the snapshot stored each slowdown without its expiry time.
- **Fix:** the snapshot has `speed_expiry_times`. A slowdown from an older snapshot expires as soon as its box is idle.
- **Test:** `tests/scheduling/test_recovery.py`: `test_box_that_stalled_in_training_is_leased_again[True]` and `test_slowdown_that_was_stored_without_an_expiry_time_expires`. Both failed first, and the script now passes.
- **Cost:** 9 bytes per box in a snapshot.
