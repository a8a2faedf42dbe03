# 7.301 The SDK abandoned a submission that took over 120 s to store

- **Found by:** a new tester of the core, a model, in the real run of [7.292](bug-7.292-slow-submission-refused.md).
- **Symptom:** With 150 kB/s between nodes, a task with a 50 MB model existed after 340 s, but `submit_task` had not returned after 520 s. With a longer timeout it returned after 337 s.
- **Cause:** The client took 120 s without an answer for a stall, and each further attempt stored the model again.
- **Fix:** While its coordinator answers health checks, an upload waits 2 s longer for each MB. A real submission of 200 MB at 600 kB/s then returned after 353 s.
- **Test:** `test_upload_waits_for_the_replication_of_its_body` in `tests/client/test_stalled_transfers.py`, which failed first.
- **Cost:** An upload whose connection alone is silently dropped is repeated that much later.
- **Limit:** The wait is bounded for that reason, so replication under 500 kB/s, as in the first run, can still exceed it.
- **Follow-up:** In a real run by a new tester, a model, a submission of 100 MB failed after 33 s with every worker paused, and after 128 s with every node paused. `test_upload_waits_for_a_replication_at_150_kb_per_second` is expected to fail. No fix was attempted: the coordinator must report progress for the client to tell a slow replication from a dropped connection.
