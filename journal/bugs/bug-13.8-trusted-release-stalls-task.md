# 13.8: One box stalled a task with false releases

- **Found by** the blobs tester, a model.
- **Symptom.** With `max_leases = 1`, a box that released every lease as `revoked` got each next one. One that reported 10⁹ s got a deadline of that order.
- **Cause.** The scheduler trusted the outcome and the timings.
- **Fix.** The bounds of [9.7](bug-9.7-zero-upload-bytes.md). A running training lease that its box ends as `revoked` or `evaluated` gives the box the usual backoff.
- **Tests.** `leadership/test_untrusted_releases.py`, where both failed before.
- **The first fix missed evaluations,** as a tester of the fixes, a model, found with the same script. A member that released each evaluation as `revoked` was replaced only after 10 leases and over 8 minutes. From cluster version 5, such a release counts as `evaluate.lost`, so 3 leases suffice. `core/test_evaluation_leases.py::test_failing_box_is_replaced[revoked]` failed before.
- **Cost.** A box whose policy stops a lease waits 2 s for its next lease of that task.
