# 7.35: a forced recovery dropped the survivor's last entries

- **Found by** the developer of the fix, a model, by reading.
- **Showed** in a test that appends an entry to the survivor's WAL: the recovered cluster lacked it.
- **Cause.** `--force-new-cluster` discards entries beyond the stored commit index, which lags behind what the
  leader has confirmed. A majority of one voter and one learner is recovered this way too.
- **Fix.** The recovery first raises the commit index in its private copy of the WAL.
- **Test.** `test_recovery_keeps_entries_beyond_the_stored_commit_index`.
- **Cost.** A write whose outcome was unknown may take effect, as after any election.
