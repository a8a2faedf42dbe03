# 7.286 A converted mixed-precision file is recorded as ordered (partly open)

- **Found by:** the tester of clients, a model, as a lead; the follow-up tester reproduced it on real processes, also on 92ef98a.
- **Symptom:** `{name: x.float() for name, x in load_file(path).items()}` records the file's order. A `NumPyClient` then trained tensors of equal shapes under each other's names, without an error.
- **Cause:** The file is ordered by dtype and then name. The conversion removes the dtypes that reveal this.
- **Fix:** PyTorch does not copy a tensor that already has the dtype. A dictionary records no order if it has one sorted run of at least two tensors with the loader's buffers, and the copies before and after it are sorted too. On real processes, a `ClientApp` then trained the right model, and a `NumPyClient` failed with the reason. Both had trained a wrong one.
- **Failed attempt:** Recognizing the file by its names (a bias before its weight, or a module's tensors apart) or by one loader's buffer. In review it lost the order of 12 more of 75 ordinary dictionaries, such as a network's after `prune.remove`. That network's `NumPyClient` failed on real processes, and works on 92ef98a. The fix loses none of the 12.
- **Tests:** `tests/client/test_inputs.py::test_converted_tensors_of_a_mixed_precision_file_record_no_order`, which failed first.
- **Cost:** A hand-built dictionary of that form records no order either. Its digest changes, so repeating an earlier SDK's submission gets `conflict`.
- **Open:** If at most one tensor is not copied, the dictionary equals a hand-built `{"w": pretrained, "b": zeros}` in names, dtypes and buffers. Two former dtypes on one side of the run are not recognized either. That test's last case and `test_copied_tensors_of_a_mixed_precision_file_record_no_order` are expected to fail.
- **Review** (the fourth tester of the client fixes, a model): the changed test keeps its former input, assertion and strict expected failure as its last case. The fix caused a case of [7.304](bug-7.304-dictionary-order-was-sorted.md).
