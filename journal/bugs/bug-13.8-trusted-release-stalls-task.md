# 13.8: One box stalled a task with false releases

- **Found by** the blobs tester, a model.
- **Symptom.** With `max_leases = 1`, a box that released every lease as `revoked` got each next one. One that reported 10⁹ s got a deadline of that order.
- **Cause.** The scheduler trusted the outcome and the timings.
- **Fix.** The bounds of [9.7](bug-9.7-zero-upload-bytes.md). A running training lease that its box ends as `revoked` or `evaluated` gives the box the usual backoff.
- **Tests.** `leadership/test_untrusted_releases.py`, where both failed before.
- **Cost.** A box whose policy stops a lease waits 2 s for its next lease of that task.
