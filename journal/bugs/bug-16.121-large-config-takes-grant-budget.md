# 16.121 A job with a large `config` took the grant budget of another tenant's task

A regression of the fix of 16.108. No release has it.

- **Found by:** a tester of this round's changes, a model, on real nodes with mock boxes.
- **Symptom:** Beside a merged job with 3.4 MB of `config`, a task with 20 kB got 90 receipts in each 10 s and a share of 0.31. With 100 bytes it got 390 and 1.10. The status of both said that no aggregator had spool space.
- **Cause:** Each large grant overdrew the one token bucket, so the two jobs got equally many grants. The status took every deferral for a lack of spool.
- **Fix:** Half of the bucket is reserved for the jobs that are within an equal part of its rate. The status names the budget.
- **Tests:** The last two of `leadership/test_grant_budget.py`.
- **Real run:** The task got about 420 receipts in each 10 s and a share of 1.19. The large job kept its 9 leases a second.
- **Cost:** None measured. The parts are equal for each job, whatever its weight.
