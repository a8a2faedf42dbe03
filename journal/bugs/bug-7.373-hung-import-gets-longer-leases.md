# 7.373 An import that hung after a successful one got ever longer leases

- **Found by:** the follow-up tester of 7.346, a model, on real processes.
- **Symptom:** A box with one slot and no suspension withheld `timings`. A trainer's import succeeded once and then hung. Its leases ran for 5, 15, 45, 135 and over 240 s, and another task published 31 versions in 7 minutes, against 83 on 92ef98a (one run each).
- **Cause:** The fix of 7.346 reported `slow_import` for any code that had loaded once, and each report tripled the lease.
- **Fix:** The agent reports it only while the lease's wait is within 30 s of that code's longest successful import.
- **Real run:** The leases stayed at about 51 s, and the other task published in every minute, 43 versions in 7 minutes.
- **Cost:** Such a task still gets up to 3 times that bound after each backoff, where 92ef98a gave it 5 s. An import that becomes over 30 s slower gets no longer lease until it has finished once.
- **Test:** `test_import_that_hangs_after_a_successful_one_is_not_slow` in `tests/agent/test_import_starvation.py`.
- **Follow-up:** A new tester, a model, ran a healthy import of 35 s for two datasets on a real box with one slot and no `timings`. Both tasks published, after three expired leases. It did not rerun the hang.
