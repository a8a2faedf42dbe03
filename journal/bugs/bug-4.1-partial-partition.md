# 4.1: a partly cut-off node stopped tasks

- **Found by** the history tester, a model.
- **Symptom.** A leader that reached its quorum but too few aggregators stopped every task. An aggregator that reached
  only the leader stopped the tasks routed to it.
- **Cause.** A leader led for as long as it could append, and a worker got leases for as long as it sent heartbeats.
- **Fix.** A leader with fewer than f+1 usable aggregator nodes asks the followers which nodes request a link from
  them, and resigns after 5 s if those would suffice (`coordinator/replication/isolation.py`). Resigning on silence alone was
  rejected, because it would elect leaders endlessly while the aggregators are down. A worker whose stores keep
  failing says so in its heartbeats until a probe succeeds; the leader moves its leases and aggregations
  (`leadership/health.py`), and the worker gives up the updates that it cannot store.
- **Tests.** `api/test_partial_faults.py`, `leadership/test_health.py`,
  `storage/test_stalled_disks.py::test_worker_whose_stores_fail_says_so_until_a_probe_succeeds` and the independent
  check's scenario `partial`.
- **Cost.** Trailing fields in `Credits`, `Directory` and `Probe`. The unacknowledged updates on the excluded worker
  are rejected.
