# 4.26: a repair on a slow link never ended

- **Found by** the recovery tester, a model.
- **Symptom.** A blob of 200 MB got no second copy over a link of 4 MB/s.
- **Cause.** The leader repeated the order to another worker every 10 s. The transfers shared the link, and each ran
  into its total timeout. Three different blobs on that link would have done the same.
- **Fix.** A worker reports `CopyProgress` every 2 s while its repairs advance, which restarts the leader's timeout.
  A repeated order for one node goes to the same worker. A repair has no total timeout, only the connection's timeout
  without progress; nor has a fetch from the last holder. The order asks for the report, so a leader of an earlier
  release never receives one.
- **Tests.** `leadership/test_inventories.py::test_copy_moves_to_another_node_only_when_it_stops_advancing` and
  `storage/test_replication.py::test_slow_repair_reports_progress_and_is_not_restarted`.
- **Cost.** One report type, which is not logged. A repair stays with a slow source although a faster one may exist.
