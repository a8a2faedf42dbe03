# 7.112 Two faulty boxes of one pooled sum corroborated each other

- **Found by:** a lead from reading the code, followed up on the state machine by the developer of the gateway fixes, a model.
- **Symptom:** Among ten boxes, two of one site with `min_sum_size = 2` had 10,000 times the others' norm and kept their weight. Without a gateway both are outliers. With fewer than eight boxes, two faulty ones corroborate each other without a gateway too.
- **Cause:** The site's correct box joined their sum and took its mean norm, so the leader saw three large updates.
- **Fix:** That of 7.94. A sum with an outlier now counts as one witness. So does, for other gateways, a sum with one doubtful update: otherwise the diverging boxes of two sites would raise each other's limit.
- **Test:** `tests/gateway/test_pooled_verdicts.py:test_two_faulty_boxes_of_a_site_do_not_corroborate_each_other`, `test_diverging_boxes_of_two_sites_do_not_corroborate_each_other`.
- **Cost:** The leader learns which of three classes a sum is in.
