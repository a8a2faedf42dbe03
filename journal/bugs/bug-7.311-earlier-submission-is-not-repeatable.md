# 7.311 An earlier SDK's submission cannot always be repeated (partly open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** After an upgrade from 92ef98a, an identical submission was refused because the task exists. That hit `state_dict`s with sorted names or the widest dtype first, and a BatchNorm network's `load_file` tensors. Files and other `state_dict`s were accepted, and the refused tasks trained correctly.
- **Cause:** The SDK now stores those orders, which changes the digest. The changelog has the upgrade step.
- **Fix:** Omitting the entry brings back 7.305. Instead, after a `conflict`, the SDK reads the digest of version 0. If the model has that digest without the newer entries, and trainers get the same order from both, it repeats the submission in that encoding. The cluster still compares the spec. On real processes, four refused repetitions then succeeded, and other values, another order and another spec were refused.
- **Tests:** `tests/client/test_resubmission.py`, whose first test failed first.
- **Cost:** Such a repetition uploads the model twice. As on 92ef98a, the task keeps its model, so a repetition does not confirm an order for a `NumPyClient`.
- **Open:** A repetition is refused if the earlier SDK lost the dictionary's order: sorted names with a narrower dtype first, or with a tied name before a stored one. For a plain dictionary, the latter is new with the second fix of 7.309. Accepting these would report success for a corrected order and keep the wrong one (7.308). The digests still differ: `test_digest_equals_that_of_an_earlier_sdk` in `tests/agent/test_model_naming.py` is expected to fail.
- **Review** (the eighth tester of the client fixes, a model): on real processes, other values, shapes, dtypes, ties and another order were refused. The repetition could recreate a deleted task (7.338). From the code, not measured: it is also refused once the record of version 0 is dropped, after 1,000 versions unless that version is retained.
