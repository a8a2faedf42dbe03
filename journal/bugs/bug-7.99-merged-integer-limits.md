# 7.99 Merged members shared their integer limits

- **Found by:** a developer, a model, from another model's lead.
- **Symptom:** With three real agents, one box moved a member's constant table by 600, because another member trained a table. Apart, the table stayed unchanged. In process, a large box's correct counter was clipped from 4,998 to 1, and the change of a member's only box with samples to 0.
- **Cause:** An update reported one change for all heads, and the comparison used the trunk's weights and boxes.
- **Fix:** If heads have integer tensors, an update reports the changes of the trunk and of each member. `core/bounds.py` compares each with its own weights, boxes and earlier rounds. A gateway pools them apart, and a worker checks its sum against each.
- **Tests:** the first three in `tests/core/test_member_bounds.py`, also across a split and in a pooled sum. They failed before the fix. The real run now gives the same tables merged and apart.
- **Cost:** Three values for each member in such an update's record, and a pass over the round for each member at the seal. A worker or gateway of an earlier release still reports one change for all heads.
