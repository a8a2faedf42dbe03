# 7.343: a concurrent backup ended the hold of a delayed snapshot

- **Found by** the tester of the fix for 7.314, a model, on real processes.
- **Symptom.** During another backup and with a paused follower, a backup needed a second snapshot and took 112 s. It was complete.
- **Cause.** The fix for 7.314 took the other backup's download for the end of the encoding. The leader waited 20 s for the follower, so the snapshot referenced blobs that were not held.
- **Fix.** The leader records the request again after each follower that fails. The real run needs one snapshot and 75 s. A snapshot that is over 5 s late for another reason can still cost a second one.
- **Test.** `tests/api/test_backup_deletions.py`: `test_concurrent_download_does_not_bound_a_delayed_snapshot`.
