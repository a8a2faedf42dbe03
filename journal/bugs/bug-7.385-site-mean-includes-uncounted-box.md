# 7.385 A site's mean includes a box that its `report_count` omits

- **Found by:** a follow-up tester, a model, from an earlier tester's lead, with real nodes, a gateway and agents.
- **Symptom:** A site had `min_sum_size = 2` and three boxes with losses of 10, 1 and 1. Only the first set `min_boxes = 3`. The site's training and evaluation means were 4, which is that of all three, with a `report_count` of 2. The training mean of 92ef98a has the same error.
- **Cause:** The gateway gives every box the pooled mean. `add_site_scalars` then omits the box with `min_boxes`, whose value is already in the others' reports.
- **Fix:** In format 3, the site's means omit a pooled mean that includes such a box. Counting that box would give a mean to a site whose boxes all set `min_boxes`, which is promised none.
- **Cost:** Such a site has fewer means, or none. The version's own metrics are unchanged.
- **Test:** `tests/core/test_pooled_site_metrics.py`, whose two cases with both settings failed first.
- **Follow-up:** A new tester, a model, reran the real case, whose site then had no means. In one more real run, a pooled site without `min_boxes` and a mixed site behind a plain gateway kept correct means and counts, also in a merged job and after a failover. The version's metrics included all seven boxes. Lowering `min_boxes` restored the site's means, and after raising it again they stayed at the earlier version, with its number.
