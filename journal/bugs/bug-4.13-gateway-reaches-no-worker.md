# 4.13 A gateway that reached only the coordinators stopped its site

- **Found by:** the sites tester, a model.
- **Symptom:** Behind a proxy that allowed one port, no download succeeded and the gateway looked healthy.
- **Cause:** Its link to the leader was its only sign of health.
- **Fix:** It probes the workers at its start and after a failed request. After 10 s without an answer it closes its link, so everything that handles a cut-off gateway applies.
- **Test:** `tests/gateway/test_partial_failures.py:test_gateway_is_offline_while_no_worker_answers`.
- **Cost:** It links briefly every 60 s to learn of new workers, which can attract boxes for a few seconds.
