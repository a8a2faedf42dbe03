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
- **Rerun** by the tester of 7.312, a model. `init` now refuses the script's two aggregators, so a copy of it had three, of which one was down
  from before the submission. One run each: 92ef98a had no second copy after 190 s, 729 MB and 17 failed orders; 9072065 had it after 57 s,
  200 MB and none. With the third aggregator as a second target, 92ef98a ends too (118 s and 446 MB, against 56 s and 200 MB).
- **The two tests were less strict than the script.** They fail if the leader ignores progress, a repair has a total timeout, or a worker
  restarts a transfer. They passed if the order asked for no progress, the worker dropped that request, or repeated orders rotated among
  a node's workers. Two more tests fail in those three cases:
  `leadership/test_repair.py::test_repeated_orders_go_to_one_worker_and_request_progress_reports` and
  `storage/test_replication.py::test_worker_reports_the_progress_that_a_copy_order_requests`.
