# 7.187 A split reset the count of aborted rounds

- **Found by:** a developer, a model, comparing each field of `Job` and `Round` with what a split passes on.
- **Symptom:** `lomara task status` showed 0 aborted rounds after a split.
- **Fix:** each group inherits `abort_count`.
- **Test:** `tests/core/test_families.py::test_groups_keep_the_count_of_aborted_rounds`. A tester reverted the fix and saw it fail.
- **No bug:** `discounted_boxes` is not inherited, but an agent stores a residual under the job's list of members, so a group starts without one. `summaries` describe the former members. A job can be joined only before its first acknowledged update, when it has nothing else to pass on.
