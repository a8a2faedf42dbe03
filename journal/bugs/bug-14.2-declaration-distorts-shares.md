# 14.2: One box's extreme `downlink_mbps` cost other tasks their share

- **Found by** the blobs tester, a model.
- **Symptom.** Two other tasks got 0.84.
- **Cause.** A lease that resumes after a reconnection was estimated again from the new declaration, and entered the job's means. The credit ledger did the same.
- **Fix.** Neither estimate exceeds three times the lease's own time limit.
- **Tests.** `leadership/test_untrusted_releases.py::test_extreme_declaration_during_a_lease_does_not_lengthen_the_jobs_leases`, which failed before.
- **Cost.** None.
