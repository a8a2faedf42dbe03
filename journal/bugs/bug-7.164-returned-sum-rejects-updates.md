# 7.164: a gateway rejected the updates of a sum that an excluded node returned

Fixed. No release has it: it came with the exclusion of unhealthy nodes.

- **Found by** the developer of the fix of 7.92, a model. No run on real processes is recorded.
- **Symptom.** If an excluded node could not store a gateway's sum, its updates were rejected, although another node could take it.
- **Cause.** `UnusableUpdatesError` had the code `conflict`, which a gateway takes for a refusal of the sum.
- **Fix.** The code is `unavailable`, so the gateway tries another worker.
- **Test.** `test_excluded_worker_returns_the_updates_of_an_overdue_sum` in `storage/test_slow_senders.py`. It fails with the previous code restored.
- **Follow-up tester, a model:** In the real run of 7.161, which had a gateway, all 78 updates were acknowledged. So were all 66 at 20 kB/s. Only the timing shows that sums were returned.
