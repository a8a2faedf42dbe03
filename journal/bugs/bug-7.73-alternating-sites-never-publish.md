# 7.73 Sites with `min_sum_size` that train at different times never published

- **Found by:** the tester of sums, a model. The fix of 4.11 introduced it, and no release has it.
- **Symptom:** Two sites of two boxes, with k = 2 and `min_updates = 3`, were paused in turn. All four updates were dropped, and no version appeared.
- **Cause:** `is_sum_premature` deferred a sum indefinitely if the online boxes of other sites could not fill the round. Each site's updates expired before the other site started.
- **Fix:** Paused sites and those outside their hours count as able to fill it. So do offline boxes, unless the sum's own site has a further box online.
- **Test:** `tests/core/test_min_sum_size.py:test_sum_does_not_expire_while_another_site_is_absent`.
- **Cost:** If those boxes never return, a box that later joins the sum's site can be needed and alone, which is the open part of 4.11.
