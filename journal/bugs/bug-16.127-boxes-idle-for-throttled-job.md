# 16.127 Boxes stayed idle for a job that the grant budget limited

A regression of the fix of 16.108. No release has it.

- **Found by:** a tester of this round's changes, a model, on real nodes with mock boxes.
- **Symptom:** Beside a job with 3.4 MB of `config`, over half of 300 boxes were idle. Another tenant's task of 30 s leases got about 580 receipts in 150 s, with a share of 0.83 to 0.95. It got 728 when that job had a small `config` and used more boxes.
- **Cause:** The limited job always lags, and is closed for the rest of a pass once it is refused. The scheduler took it for a job that waits for its next version, and kept slots free for it.
- **Fix:** No slot is kept for a job that the budget has refused in this pass, and the refused box is decided again for the other jobs.
- **Test:** `leadership/test_grant_budget.py::test_no_box_stays_idle_for_a_job_without_budget`.
- **Real run:** The task got 753 receipts in 150 s and a share of 1.38. The limited job kept about 8 leases a second.
- **Cost:** The limited job waits for free slots like any other, so it can fall further below its share.
