# 4.7: one unreadable etcd file blocked the cold start

- **Found by** the storage tester, a model.
- **Showed** as no quorum with four healthy coordinators of five, and a failing `cluster recover`.
- **Cause.** Every node that had answered a status request had to report its disk.
- **Fix.** A node without a report counts as absent, and the advice gives its error. `Path.glob` also made a WAL
  directory that could not be listed look empty; that is now an error.
- **Tests.** `test_four_of_five_restart_beside_an_unreadable_disk` and `test_unreadable_disk_is_not_counted_as_empty`
  fail at 92ef98a.
- **Cost.** A stalled disk delays each attempt by one timeout, at first 9 s.
