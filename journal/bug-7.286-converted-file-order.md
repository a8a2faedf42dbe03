# 7.286 A converted mixed-precision file is recorded as ordered (open)

- **Found by:** the tester of clients, a model, as a lead; the follow-up tester reproduced it on real processes, also on 92ef98a.
- **Symptom:** `{name: x.float() for name, x in load_file(path).items()}` records the file's order. A `NumPyClient` then trained tensors of equal shapes under each other's names, without an error.
- **Cause:** The file is ordered by dtype and then name. The conversion removes the dtypes that reveal this.
- **Not fixed:** What remains is a few sorted runs of names, as in a real network's `{"fc.weight": ..., "fc.bias": ...}`. Refusing those would break documented programs. No code was tried.
- **Test:** `tests/client/test_inputs.py::test_converted_tensors_of_a_mixed_precision_file_record_no_order`, expected to fail.
