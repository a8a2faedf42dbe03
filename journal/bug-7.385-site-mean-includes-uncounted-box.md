# 7.385 A site's mean includes a box that its `report_count` omits (open)

- **Found by:** a follow-up tester, a model, from an earlier tester's lead, with real nodes, a gateway and agents.
- **Symptom:** A site had `min_sum_size = 2` and three boxes with losses of 10, 1 and 1. Only the first set `min_boxes = 3`. The site's training and evaluation means were 4, which is that of all three, with a `report_count` of 2. The training mean of 92ef98a has the same error.
- **Cause:** The gateway gives every box the pooled mean. `add_site_scalars` then omits the box with `min_boxes`, whose value is already in the others' reports.
- **Fix:** None was attempted. Counting that box would give a mean to a site whose boxes all set `min_boxes`, which is promised none. Omitting the whole pooled mean changes a replicated rule for updates and evaluations, and no time remained for a tester of that change.
- **Test:** `test_report_count_covers_every_box_in_the_site_mean` in `tests/core/test_pooled_site_metrics.py`. It passes without `min_boxes`, and is an expected failure with it.
