# 2.26 A NumPyClient could not train a state_dict with sorted names

Fixed. Found by the field tester, a model.

**How it showed.** Every lease of a network without biases failed, with the advice to do what the user had done.

**Cause.** A sorted order was taken for that of a loaded file, and not recorded.

**Fix.** The order of a real `state_dict`, which has PyTorch's `_metadata` attribute, is always recorded. `OrderedDict` was
rejected as the marker, because `OrderedDict(load_file(path))` would then swap tensors silently. A plain dictionary with
sorted names stays ambiguous, and the error's advice works for it.

**Test.** `tests/agent/test_model_naming.py::test_numpy_client_takes_a_state_dict_whose_names_are_sorted`, which fails without the fix.

**Cost.** Such a `state_dict` has another digest than an earlier SDK gave it, so repeating that submission gets `conflict`.
