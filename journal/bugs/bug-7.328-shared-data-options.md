# 7.328 Merged members shared one `data_options`

- **Found by:** the client tester, a model, on real processes.
- **Symptom:** After `context.data_options.pop("step", 50)`, the second member trained with the default. Its head was 100 instead of 2 (3 of 3 runs).
- **Cause:** Every member's context had the same dictionary.
- **Fix:** Each gets a copy.
- **Test:** `test_each_merged_member_gets_the_datasets_options` in `tests/agent/test_policy_enforcement.py`.
- **Real run:** The head is 2.
- **Real follow-up (a new tester, a model):** It held on real processes for three members that mutate list options in `train` and `evaluate`.
