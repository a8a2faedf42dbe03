# 4.3: a stalled disk blocked downloads

- **Found by** the storage tester, a model.
- **Symptom.** `lomara model pull` and `lomara backup` hung although a healthy copy existed.
- **Cause.** The holder sent `Pending` while its read hung, and the coordinator had no deadline for the first byte.
- **Fix.** `storage/peers.py:ResponseTimeouts` tries the holders in turn with doubling timeouts, for coordinators and
  workers, so neither a stalled holder nor a slow one fails the read. A coordinator's own spool for submissions has
  the timeout of 4.2.
- **Tests.** `api/test_partial_faults.py::test_pull_avoids_a_holder_with_a_stalled_disk` and
  `storage/test_stalled_disks.py::test_fetch_returns_to_a_slow_holder_if_the_other_has_stalled`.
- **Cost.** Two slow holders may both read the blob.
