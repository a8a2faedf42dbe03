# K26 Revocations could take a paused task's last window under 0.90

- **Found by:** the developers of an earlier round, models, from reading.
- **How it showed:** confirmed in the simulator: a new task revoked more of a paused task's leases than its last window could lose.
- **Cause:** a revoked lease was erased from the ledger only while its job was pending, so the guard judged every revocation as the first.
- **Fix:** it is always erased.
- **Test:** `tests/scheduling/test_share.py`: `test_revocations_together_keep_the_last_window_of_a_paused_task`, which failed first.
- **Cost:** on boxes without room, a new task waits longer for a paused task's leases.
