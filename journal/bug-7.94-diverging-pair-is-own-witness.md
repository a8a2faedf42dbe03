# 7.94 With `min_sum_size = 2`, a gradually diverging box is never an outlier

- **Found by:** the tester of the follow-up fixes, a model, at `5d9bb2f`. A remainder of 7.71: `92ef98a` does not have it.
- **Reproduction:** Five boxes add 0.001 to each of 64 weights of 1, with `min_updates = 3` and `max_staleness = 0`. Two are behind a gateway with `min_sum_size = 2`, and the step of one of them grows sevenfold with each version.
- **Symptom:** Version 8 has weights of 193.17, and no update is marked, although one is over 100,000 times the others. Without `min_sum_size` they are 1.087, and the box is an outlier from version 5.
- **Cause:** The leader records the pooled norm for both boxes. `leadership/gateways.py:_compute_pair_limit` takes the largest recent norm, which is the pair's own, so each version raises the next limit 7.5 to 15 times. At the leader, each of the two is the other's witness.
- **Test:** a strict expected failure in `tests/core/test_follow_up_limits.py`. The bug is open.
