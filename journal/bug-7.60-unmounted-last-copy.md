# 7.60: a removal released an unmounted disk with the last copy

- **Found by** the tester of the recovery and restore fixes, a model. No release had it.
- **Symptom.** With one holder lost and the other's directory missing, `cluster remove` of the second succeeded
  without `--accept-data-loss`.
- **Cause.** A missing directory drops the node's copies (1.7), and a drain ignores unavailable blobs that the node
  is not known to hold (4.27).
- **Fix.** An aggregator without a current inventory may hold every unavailable blob. That needs no memory of the
  dropped copies, so it survives a failover.
- **Tests.** `tests/deployment/test_lost_copies.py`, which had required that drain to succeed. It now requires the
  refusal, and success once the node lists an empty disk.
- **Cost.** While any blob is unavailable, removing any aggregator that is down needs `--accept-data-loss`. A node
  that starts on an empty mount point cannot be told from one with a new disk. That is open:
  `tests/deployment/test_empty_mount_point.py` is a strict xfail.
