# 9.7: One box's `upload_bytes: 0` stopped every replica's scheduler

- **Found by** the blobs tester, a model.
- **Symptom.** All tasks got leases only every 10 s, when the scheduler was rebuilt.
- **Cause.** The scheduler took 0 Mbps for the box's uplink and divided by it. It trusted every other number in a release too.
- **Fix.** `scheduling/releases.py` bounds each number by the lease and the leader's own clock before the scheduler reads any.
- **Tests.** `leadership/test_untrusted_releases.py::test_impossible_number_extends_no_later_deadline`. Three of its five cases failed before.
- **Cost.** One copy of each release.
