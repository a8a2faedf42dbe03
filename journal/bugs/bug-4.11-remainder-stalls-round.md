# 4.11 A leftover or small update stopped the round

- **Found by:** the sites tester, a model.
- **Symptom:** With three boxes, k = 2 and `min_updates = 3`, a sum of two left early and the third update was alone for ever. With k = 3, one small norm kept any sum from forming.
- **Cause:** A box trains a version once, and the gateway did not know what the round needed. It also divided updates by norm before it counted boxes.
- **Fix:** The leader defers the reservation of a sum while the round may need the site's other boxes (`core/updates/unacknowledged.py`). A group of too few boxes joins its neighbour, less any update that nothing corroborates. Leasing a contributor again was rejected: it would count twice, and the two sums could reveal a box.
- **Test:** `tests/core/test_min_sum_size.py:test_sum_waits_for_a_box_that_could_form_no_other_sum`, `tests/gateway/test_rules.py:test_small_update_joins_a_sum_and_an_outlier_does_not`.
- **Cost:** Receipts come later in a round under its minimum, and a deferred sum adds a log entry a second. If the other known boxes suffice, the sum leaves 300 s after its leases' deadline; should they vanish after that, a remainder can still be needed and alone.
- **No fix is possible for that case.** Let k = 2 and `min_updates = 3`. The gateway holds a and b, the site's box c is absent, and so is d of another site. If the site next goes offline for good and d reports, the round needs the sum to have left. If instead d vanishes and c reports, it needs the sum not to have left, since a second sum would reveal c. The two runs are equal until then, for any timeout. `test_last_box_has_partners_after_a_slow_box_of_another_site_vanishes` is a strict xfail.
