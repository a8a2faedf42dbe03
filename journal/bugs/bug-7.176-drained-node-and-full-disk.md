# 7.176: a drained node and one full disk stopped every task

- **Found by** the core tester, a model.
- **Symptom.** Of three nodes, one was drained and still ran. When another's disk filled or stalled, nothing was acknowledged or
  published. Killing that node instead did no harm.
- **Cause.** Stores used draining nodes only if too few others were live. A node with a failed disk is live.
- **Fix.** `BlobPeers.store` takes the draining nodes as `fallback_workers`, for workers and for submissions. They are
  no spares: under load, a drain would then never end.
- **Test.** `test_store_uses_a_drained_node_when_another_disk_fails` and
  `test_submission_uses_a_drained_node_when_another_disk_is_full`. With four real agents and rounds of 3 s, the task
  published 17 versions in 50 s with a full disk and 15 with a stalled one, against none before.
- **Follow-up.** With four real aggregators and two full disks, the drained node took copies and `lomara status` counted them as
  missing. `drain` and `remove` failed until the disks were repaired. After the removal and another node's death, no blob was unavailable.
