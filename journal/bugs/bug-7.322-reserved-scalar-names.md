# 7.322 A policy's `affinity` and `timings` admitted metrics of those names

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** With `scalars = ["affinity", "timings"]`, a trainer's own metrics with those names were published (2 of 2 runs).
- **Cause:** The two entries, which stand for the affinity matrix and a lease's durations, were also matched against metric names.
- **Fix:** They match no metric.
- **Test:** `test_affinity_and_timings_admit_no_metric_of_those_names` in `tests/agent/test_policy_enforcement.py`.
- **Real run:** The version has no metric.
- **Cost:** A trainer must rename such a metric.
- **Real follow-up (a new tester, a model):** It held on real processes in a merged job, also for evaluations and non-finite values.
