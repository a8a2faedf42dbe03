# 7.129: a node that boxes could not reach kept costing them their leases

- **Found by** the core tester, a model.
- **Symptom.** A proxy dropped four real agents' traffic to one of three nodes. A synchronous task with 15 s rounds
  published 2 versions in 70 s, and 6 leases expired. With that node killed, it published 4 and none expired.
- **Cause.** The node reached the leader, so grants named it. Every download and every upload first waited there for
  the transfer timeout.
- **Fix.** After a timeout, a box starts its transfers at its next address. Each such transfer sends a `query` to the
  silent worker in the background, and any reply ends the avoidance. A fixed period was rejected: each expiry would
  cost another timeout, and a worker that had returned would be avoided meanwhile.
- **Test.** `tests/transport/test_silent_worker.py`. On real processes: 4 versions in 70 s, and no expired lease.
- **Limits.** Each box still waits for one timeout, and earlier agents for all. Gateways are not avoided, because with
  `min_sum_size` an update at another worker than its grant's may find no sum.
