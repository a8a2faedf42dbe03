# 7.326 An update carried an outdated rounding residual

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** Under random faults, a checker that repeats each box's error feedback found `bfloat16` versions off by 0.002. With gateway restarts and a box that reconnects late, `int8` sums were 0, 0, 1, 2 instead of 0, 1, 1, 2 (2 of 2 runs).
- **Cause:** Only a receipt installs an update's residual, and the task's next grant can arrive before that receipt.
- **Fix:** After its download, a lease with a lossy encoding resolves the job's unanswered update of an earlier version, and waits for the answer.
- **Test:** `test_grant_that_overtakes_a_receipt_waits_for_it` in `tests/agent/test_late_answers.py`.
- **Real run:** The sums are 0, 1, 1, 2.
- **Cost:** If the connection drops during that wait, training starts only after the reconnection.
- **Not covered:** A restarted agent resolves its updates at its Welcome, but does not wait. Twenty restarts showed no wrong residual.
