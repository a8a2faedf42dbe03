# 12.3 One box's affinity left its site

- **Found by:** the arithmetic tester, a model.
- **Symptom:** Only one of two boxes had samples of a merged task, and the pooled affinity was half of that box's value.
- **Cause:** The gateway counted the boxes that sent a matrix, and a box sends 0 for a task without samples.
- **Fix:** Each entry needs `min_sum_size` boxes that trained both of its tasks, and is otherwise 0.
- **Test:** `tests/gateway/test_rules.py::test_affinity_entry_leaves_only_if_min_sum_size_members_trained_both_tasks`.
- **Cost:** Such a site adds 0 to that entry's mean, as boxes without samples already did.
