# 7.362 An inherited `min_boxes` stalls a group after a split

- **Found by:** a model, from reading. A follow-up tester, a model, showed it once on real processes, with a control.
- **Symptom:** Merged tasks had `min_updates` of 3 and 1, and two of three boxes had `min_boxes = 3`. After one of those had a receipt, the job was split. The second task stalled at 2 of 3 boxes, as its status said. It published once its `min_updates` was 3.
- **Cause:** The group's round must keep the contributor's `min_boxes`, but its own `min_updates` makes such boxes ineligible.
- **Fix:** Until that round is published, the job's `min_updates` is the round's `min_box_count`, also in its grants. An update that needs the raised minimum is accepted only into a round that has it, so the minimum does not pass to later rounds.
- **Test:** `test_group_has_enough_eligible_boxes_for_its_inherited_min_boxes` in `tests/core/test_merged_site_rules.py`.
