# 7.306 Earlier agents and workers lost an unconfirmed order (partly open)

- **Found by:** the fifth tester of the client fixes, a model, on real processes.
- **Symptom:** The dictionary of 7.304, submitted with the new SDK, trained with swapped tensors on an agent of 92ef98a, and in a family that a cluster of 92ef98a merged. With 92ef98a alone, both were right.
- **Cause:** The order was only in an entry that they do not know.
- **Fix:** The order is in `lomara.order`, and `lomara.unconfirmed_order` only qualifies it. Both real reruns were right.
- **Test:** `test_unconfirmed_order_is_in_the_entry_that_earlier_releases_read` in `tests/agent/test_model_naming.py`, which failed first.
- **Cost, open:** Those agents, and merges by those workers, trust a loader's random order, as they do with their own SDK (7.12). Real runs swapped tensors in both, and had not before this fix. The SDK cannot separate the two kinds of dictionary (7.308), so the fix prefers the programs that worked on 92ef98a. Test: `test_order_stays_unconfirmed_in_the_entries_that_earlier_releases_keep`, expected to fail.
