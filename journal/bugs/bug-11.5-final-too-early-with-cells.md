# 11.5 With cells, the best version was final too early

- **Found by:** the cells tester, a model.
- **Symptom:** At 11 of 12 ends of a task, `best` was called final and then changed.
- **Cause:** The root counted a version as undecided only after a cell had reported it open.
- **Fix:** The commit that publishes a version also records it as awaited. See [the design](../evaluation-record.md).
- **Test:** `tests/cells/test_panels.py:test_last_version_is_undecided_before_its_cell_has_learned_of_it`.
- **Cost:** It waits for cluster version 5.
