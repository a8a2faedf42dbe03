# 7.301 The SDK abandoned a submission that took over 120 s to store

- **Found by:** a new tester of the core, a model, in the real run of [7.292](bug-7.292-slow-submission-refused.md).
- **Symptom:** With 150 kB/s between nodes, a task with a 50 MB model existed after 340 s, but `submit_task` had not returned after 520 s. With a longer timeout it returned after 337 s.
- **Cause:** The client took 120 s without an answer for a stall, and each further attempt stored the model again.
- **First fix:** While its coordinator answers health checks, an upload waits 2 s longer for each MB. A real submission of 200 MB at 600 kB/s then returned after 353 s.
- **Why that was not enough:** Replication under 500 kB/s, as in the first run, still exceeded the wait, and a silently dropped connection was repeated that much later.
- **Fix:** After 120 s the client asks the coordinator's health check whether it still has the upload with that idempotency key, and waits exactly that long.
  The store has its own timeouts: in a real run by a new tester, a model, a submission of 100 MB failed after 33 s with every worker paused.
- **Tests:** `test_upload_waits_while_its_coordinator_stores_it` in `tests/client/test_stalled_transfers.py`, and `tests/api/test_slow_uploads.py`.
