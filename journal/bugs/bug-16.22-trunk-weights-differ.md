# 16.22 Two sums differed in one box's weight in a merged trunk

- **Found by:** a tester of the fixes, a model.
- **Symptom:** One member's `max_sample_count` fell to 20 while a sum was on its way. The boxes repeated the same updates, with trunk weights of 20 and 10 instead of 100 and 10, so the difference was one box's trunk.
- **Cause:** The record of a sum had only each head's weights, and those had not changed.
- **Fix:** It also has the trunk's weights, under a key for that set of tasks. A group of a split may still repeat the sum with its own trunk.
- **Test:** `tests/gateway/test_rules.py::test_sums_conflict_if_only_a_weight_of_the_merged_trunk_differs`, which failed before.
- **Cost:** Such a repetition is rejected, as with any other weight. [16.23](bug-16.23-change-stalls-pooled-site.md) removes its usual cause.
