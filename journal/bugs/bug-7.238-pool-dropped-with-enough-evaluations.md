# 7.238 A pool was dropped although its gateway held enough evaluations

- **Found by:** a tester, a model, on real processes. Another traced the cause.
- **Symptom:** With `min_sum_size = 2`, both boxes of a site evaluated, and a renewal then failed the upload of one. The gateway kept both results, and neither counted. No error showed.
- **Cause:** Only the worker that took an evaluation says so with the release (7.146). Without that, the leader took the pool for too small, and deleted it with the next version.
- **Fix:** A superseded pool that has enough boxes with its failed ones is due for 30 s. The gateway still sends nothing of fewer than `min_sum_size`. The version is not final meanwhile.
- **Test:** `tests/core/test_min_sum_size.py::test_superseded_pool_counts_the_evaluation_of_a_failed_lease`, which failed first.
- **Remaining:** If a restart loses a grant and the next version comes first, that box does not evaluate, and its partners can be too few.
- **Follow-up tester, a model:** See the runs in 7.242. The evaluations in transit became 7.252.
