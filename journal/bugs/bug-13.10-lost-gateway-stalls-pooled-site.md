# 13.10 A lost gateway stopped a task for 260 s

- **Found by:** the arithmetic tester, a model.
- **Symptom:** With `min_sum_size` and rounds of 20 s, no version came for over 215 s after a gateway was lost with two held updates, although another was up.
- **Cause:** The boxes extended their leases by 120 s for a repetition that they may not send. The leader then waited for the extended duration again.
- **Fix:** With `min_sum_size` a box does not extend an uploaded lease. From format 5, the leader's wait is that of the lease as granted, which also helps earlier agents. The script publishes after 40 s.
- **Test:** `tests/core/test_min_sum_size.py::test_extension_does_not_lengthen_the_wait_for_an_offline_gateway`, whose case for format 4 has the earlier rule, and `tests/agent/test_redelivery.py`.
- **Cost:** A gateway that returns later than that loses the updates of boxes that have moved to another, and they train again.
