# 7.344 One box's raised `min_boxes` rejected its partners' updates

- **Found by:** the reviewer of 7.318, a model, on real processes.
- **Symptom:** With `min_sum_size = 2`, one of three boxes raised `min_boxes` while the gateway held its update. The sum of all three left the site, and all three were rejected. The other two trained the same model again, so the two sums differed by exactly the forbidden update (2 of 2 runs, and not without the edit). The bug was never released.
- **Cause:** The fix of 7.318 rejected the update only at its sum's commit.
- **Fix:** The reservation of a sum's members, which precedes its first byte, applies the same rule.
- **Test:** `test_reservation_excludes_the_update_so_that_its_partners_count` in `tests/core/test_raised_min_boxes.py`, which failed first.
- **Real run:** One sum leaves, with the other two boxes' first updates, and both get receipts. The same holds without `min_sum_size`.
- **Follow-up:** A change between a sum's reservation and its commit still dropped that sum whole ([7.353](bug-7.353-min-boxes-raised-after-reservation.md)).
