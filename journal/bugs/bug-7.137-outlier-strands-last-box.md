# 7.137 An outlier made a sum leave without the box that its round needed

- **Found by:** the tester of the pooled verdicts, a model, on real processes at `367b2ea`. New with the fix of 7.115.
- **Reproduction:** `min_updates = 5`, three direct boxes of which one is faulty, and three behind `min_sum_size = 2` of which one is offline for 400 s.
- **Symptom:** The round stayed at 4 of 5 boxes after that box returned. Without the faulty box it published.
- **Cause:** `core/updates/unacknowledged.py:is_sum_premature` expected the pair to corroborate any outlier, so the pair left and the third box had no partner.
- **Fix:** If two boxes have confirmed the outlier on the latest version, and a known box of the site can complete the round, the sum waits for that box.
- **Cost:** If that box never returns, and the pair would have corroborated the outlier after all, the round waits until `min_updates` is lowered or a box is added.
- **Rejected:** Sending the sum's norm with its reservation. Two deferred reservations that differ in one member would reveal that member's norm.
- **Test:** `tests/core/test_min_sum_size.py:test_sum_waits_for_the_box_that_must_replace_an_outlier`.
