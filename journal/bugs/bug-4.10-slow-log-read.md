# 4.10: a slow read of the WAL blocked the cold start

- **Found by** the history tester and the recovery tester, both models.
- **Showed** with 250,000 entries on one core, or a disk that reads 6 MB/s.
- **Cause.** A report had 9 s, and its failure skipped the doubling of the timeout.
- **Fix.** Every timeout doubles the next. The summary of an unchanged WAL is cached, so even a read that outlasts
  the longest timeout serves a later attempt. The preallocated rest of a segment is no longer read.
- **Test.** `test_timeout_grows_until_a_slow_disk_reports`. The tester's case now restarts in 24 s (one run).
- **Cost.** None measured.
- **Without the fix.** That test fails without the doubling, but passed without the cache. The added
  `test_log_is_read_again_only_after_it_changes` fails without the cache.
