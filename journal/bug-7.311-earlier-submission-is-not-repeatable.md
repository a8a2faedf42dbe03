# 7.311 An earlier SDK's submission cannot always be repeated (open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** After an upgrade from 92ef98a, an identical submission was refused because the task exists. That hit `state_dict`s with sorted names or the widest dtype first, and a BatchNorm network's `load_file` tensors. Files and other `state_dict`s were accepted, and the refused tasks trained correctly.
- **Cause:** The SDK now stores those orders, which changes the digest. The changelog has the upgrade step.
- **Why it is open:** No fix was tried. Omitting the entry brings back 7.305, and 7.308 says why a repetition cannot ignore it.
- **Test:** `test_digest_equals_that_of_an_earlier_sdk` in `tests/agent/test_model_naming.py`, expected to fail.
