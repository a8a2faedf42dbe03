# 16.59 A merged member's version 0 got the metrics of another trunk

- **Found by:** the clients tester, a model, on real processes.
- **Symptom:** A member's version 0 listed a loss of 0 and was the best, but the pulled model had 16.
- **Cause:** Its leases of version 0 have the first member's trunk, and their base scalars counted for its own version 0.
- **Fix:** They count for no version. They remain in version 1's `base_metrics`.
- **Test:** `core/test_base_metrics.py::test_version_0_gets_no_metrics_of_another_members_trunk`.
- **Cost:** None.
