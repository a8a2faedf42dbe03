# 7.113 A split divided an evaluation pool

- **Found by:** a lead from reading the code, followed up on the state machine by the developer of the gateway fixes, a model.
- **Symptom:** With `min_sum_size = 2`, one box evaluated a version before a split and one after it, and neither result counted. With two and one, the mean was 1.5 for 3.0.
- **Cause:** A pool was identified by its job and model, which a split replaces.
- **Fix:** A pool belongs to one task, version and history. A merged lease adds to one pool for each member, and all of a site's pools collect on one worker.
- **Test:** `tests/core/test_min_sum_size.py:test_split_leaves_no_box_without_a_pool`.
- **Cost:** One pool and one report for each member of a merged job.
