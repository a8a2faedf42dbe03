# 4.14 Ending `min_sum_size` had no effect if `worker_count` fell too

- **Found by:** the sites tester, a model.
- **Symptom:** After the gateway's removal, the nodes refused the site's boxes indefinitely.
- **Cause:** The site's value was computed only when a session started, while an old worker's session was still live.
- **Fix:** It is also computed when a session ends and another is live.
- **Test:** `tests/core/test_min_sum_size.py:test_min_sum_size_ends_with_the_last_session_that_has_it_if_another_is_live`.
- **Cost:** A site that is already in this state needs one more start of a gateway.
