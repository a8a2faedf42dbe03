# 7.277 A gateway's crash stalled a round whose updates reached other workers

- **Found by:** the tester of 7.253, a model, on real processes. No release defers sums.
- **Symptom:** With `min_sum_size = 2` and `min_updates = 4`, one of two gateways was killed just after four grants, and returned. The task published nothing for as long as it was watched, about two minutes.
- **Cause:** The boxes uploaded to their own workers instead, three to one and one to another. The leader deferred the sum of three until the fourth box could join it. It still had the restarted gateway as their `upload_worker`, so it sent that box's next update there.
- **Fix:** A deferred request also moves its leases to the worker that made it.
- **Test:** `tests/core/test_min_sum_size.py::test_missing_box_is_leased_to_the_worker_whose_sum_is_deferred`, which failed first. On real processes, a 3-to-1 division stalled for the 90 s limit before, and seven such rounds took 13 to 16 s after.
- **Cost:** None. The single update is still given up only at its lease's deadline.
- **Follow-up:** A new tester, a model, repeated the real run on loaded cores. All seven 3-to-1 divisions published, after 16 to 27 s.
