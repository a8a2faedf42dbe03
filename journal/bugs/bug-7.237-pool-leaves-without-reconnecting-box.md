# 7.237 A pool of evaluations left without a box that was reconnecting

- **Found by:** a tester, a model, on real processes. Another traced the cause.
- **Symptom:** With `min_sum_size = 2`, two of a site's three boxes returned first after a renewal. Their mean left 0.1 s before the third got its lease, whose evaluation was then alone and never counted. No error showed.
- **Cause:** A pool waited only for boxes that were online.
- **Fix:** It also waits for a box that went offline within the last 30 s.
- **Cost:** A site's evaluations can count up to 30 s later after one of its boxes leaves for good.
- **Test:** `tests/core/test_min_sum_size.py::test_pool_waits_briefly_for_a_box_that_is_reconnecting`, which failed first.
- **Follow-up tester, a model:** A task of a site whose third box had left for good got both versions' means within 30 s. See also 7.242.
