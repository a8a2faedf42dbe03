# 16.23 A change of `max_sample_count` stalled a task without end

- **Found by:** a tester of the fixes, a model.
- **Symptom:** With `min_sum_size` and every box online, no version came in 100 s, and all 12 further updates were rejected with `conflict`.
- **Cause:** The change revoked the leases of a sum that had left. Its boxes may [repeat it](../sum-confirmation.md) only with the same weights, which the change itself had altered.
- **Fix:** From cluster version 5, a change keeps the reserved leases of such a site, and counts them among the updates with the earlier settings.
- **Test:** `tests/core/test_min_sum_size.py::test_change_keeps_a_sum_that_may_have_left_its_site`, which failed before.
- **Cost:** One more sum can enter a round with the earlier settings, and then a change with that round's `from_version` is refused.
- **Limit:** If a crash loses the sum, other weights before its repetition still stall a task that needs those boxes.
