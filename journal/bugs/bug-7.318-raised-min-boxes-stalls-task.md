# 7.318 A raised `min_boxes` stopped a task for every site

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** A site set `min_boxes = 20` while its gateway held one update of a task with `min_updates = 2`. The round then needed 20 boxes, and stayed open with three acknowledged updates (2 of 2 runs).
- **Cause:** A receipt applies the box's current rule to the round, although the lease was granted under an earlier one.
- **Fix:** The commit rejects an update that was leased with a `min_updates` below its box's current `min_boxes`. Accepting it under the earlier rule would publish what the site has just forbidden.
- **Test:** `tests/core/test_raised_min_boxes.py`.
- **Real run:** The task finishes with the other site's boxes.
- **With `min_sum_size`:** A change between a sum's reservation and its commit still stalled the task. Dropping the sum revealed the update (7.353), and publishing it broke `min_boxes` (7.358). The sum now counts under the new rule if the online boxes can reach it. Otherwise all of it is rejected, and its boxes do not train that version again, so no second sum of that model differs from it. A round that needs those boxes for its own minimum waits, as in 4.11.
