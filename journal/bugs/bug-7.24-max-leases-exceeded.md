# 7.24 Reconnecting boxes took a task over max_leases

- **Found by:** the core tester, a model.
- **How it showed:** a task with `max_leases = 9` ran 18 leases after its boxes reconnected, and 27 after a second time.
- **Cause:** the scheduler replaces a vanished lease at once, and `join_box` restarted the old one without a check.
- **Fix:** in the same command, from log format 3, the job's youngest lease is revoked. Counting vanished leases toward the limit instead would cost the task its share under dropouts.
- **Test:** `tests/core/test_max_leases.py`. It failed first, and the script now passes.
- **Cost:** the replacement's work is lost.
