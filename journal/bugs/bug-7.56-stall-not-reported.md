# 7.56: a failing composition, or an aborted evaluation, reported no stall

- **Found by** a developer, a model, from the testers' leads.
- **Symptom.** A merged model that no aggregator composed was never `stalled`. Nor was an idle task that only evaluates, if it had a short `abort_seconds`.
- **Cause.** `describe_stall` had no case for a job without a model, and it timed evaluations from `open_time`, which every abort restarts.
- **Fix.** Both use `demand_time`, which format 3 sets when it creates a job. A first attempt timed the composition from `open_time`, and failed the test because of the aborts.
- **Test.** `tests/api/test_stalls.py`. **Cost.** None.
