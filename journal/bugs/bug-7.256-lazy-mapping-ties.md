# 7.256 A mapping that loads tensors on access was submitted with false ties

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** Eight layers from a `shelve` gave a version 0 in which two or three repeated other layers' values.
- **Cause:** `find_ties` compared addresses, and each tensor was freed before a later one was loaded into its memory.
- **Fix:** `serialize_state_dict` loads the mapping once, and keeps the tensors.
- **Test:** `tests/client/test_inputs.py::test_tensors_that_are_loaded_on_access_are_not_tied`, which failed first.
- **Cost:** None.
- **Follow-up tester:** The script passes, and fails on 92ef98a. True ties were stored once from a `state_dict`, a `dict`, a `UserDict` and parameters.
