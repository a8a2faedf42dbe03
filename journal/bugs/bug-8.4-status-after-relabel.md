# 8.4: The status permits the loss of a zone too early

- **Found by** the maintenance tester, a model.
- **Symptom.** For about 1 s after `cluster relabel`, a zone with all copies of a model could be lost, according to the status.
- **Cause.** The zones came from `cluster.toml`, and the counts from the log. Each follows etcd by its own poll, and a missing count read as 0.
- **Fix.** Each status reads the node list from etcd, and compares every leader's nodes, zones and copy count with it. Until they agree it has `pending_change`, and no zone can be lost, `cluster wait` waits and a drain continues.
- **Tests.** `tests/api/test_safety_status.py`.
- **Cost.** One more read of etcd for each status.
