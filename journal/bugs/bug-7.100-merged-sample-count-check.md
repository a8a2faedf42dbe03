# 7.100 Merged members shared the sample-count check

- **Found by:** a developer, a model, from another model's lead.
- **Symptom:** With three real agents, one box's count of a member jumped from 10 to 1,000,000 and decided its head: 3.0, against 2.0 apart. Another member had 100,000 samples on each box.
- **Cause:** The check saw only the trunk's count, which is the largest of the members', and the smallest `max_sample_count`.
- **Fix:** It also compares each member's count with that member's earlier and other counts, under its own `max_sample_count`. A box without samples of a member is no witness for it.
- **Test:** `tests/core/test_member_bounds.py::test_jump_of_one_members_sample_count_is_judged_by_that_members_counts`, which failed before the fix. The real run now gives 2.0.
- **Cost:** A sum has one factor, so the other members also lose that update's weight, as for any outlier.
