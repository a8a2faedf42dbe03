# 7.361 A split divides the boxes that a sum needs (open)

- **Found by:** the follow-up tester of 7.354, a model, on real processes.
- **Symptom:** With `min_sum_size = 2` and `min_updates = 3`, two of a site's three boxes uploaded for a merged job, which was then split. The third trained each group. Both tasks published after about 790 cluster seconds, and after 22 without the split. No acknowledged update was lost.
- **Cause:** Updates of the merged model and of a group's model cannot share a sum. `is_sum_premature` still defers the first sum for the third box, until the gateway abandons it 600 s past its deadline.
- **Not fixed:** No fix was built. Sending the sum would leave the third box without partners for good ([4.11](../open-bugs.md)). Revoking it takes it from a sibling that could use it.
- **Test:** `test_inherited_updates_do_not_wait_for_a_box_that_cannot_join_their_sum` in `tests/core/test_merged_site_rules.py`, an expected failure.
