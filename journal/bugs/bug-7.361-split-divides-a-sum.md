# 7.361 A split divides the boxes that a sum needs

- **Found by:** the follow-up tester of 7.354, a model, on real processes.
- **Symptom:** With `min_sum_size = 2` and `min_updates = 3`, two of a site's three boxes uploaded for a merged job, which was then split. The third trained each group. Both tasks published after about 790 cluster seconds, and after 22 without the split. No acknowledged update was lost.
- **Cause:** Updates of the merged model and of a group's model cannot share a sum. `is_sum_premature` still defers the first sum for the third box, until the gateway abandons it 600 s past its deadline.
- **Fix:** A sum of the merged model waits only for another lease from before the split. Without one it is sent, unless the round would then need boxes of the site that are too few for a sum. In that case its updates, which have not left the site, are rejected, and their boxes train each group together with the others. That costs a sibling one lease on those boxes.
- **Tests:** the first three cases in `tests/core/test_merged_site_rules.py`.
