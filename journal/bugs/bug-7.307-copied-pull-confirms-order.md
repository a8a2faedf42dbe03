# 7.307 A copy of a pulled dictionary confirmed a random order (partly open)

- **Found by:** the fifth tester of the client fixes, a model, on real processes.
- **Symptom:** The result of `safetensors.torch.load` was submitted and pulled. After a submission of `dict(pulled)`, `pulled.copy()`, `pulled | new_head` or its `.float()` tensors, a `NumPyClient` swapped tensors without an error, as in 7.12.
- **Cause:** The fix of 7.304 marked only the dictionary.
- **Fix:** The SDK also remembers the pulled tensors by identity. The four real reruns failed their leases with the reason.
- **Test:** `test_copy_of_a_pulled_dictionary_confirms_no_order` in `tests/agent/test_model_naming.py`, which failed first.
- **Cost:** Reordering those tensors confirms no order either, as with loaded ones (7.297).
- **Open:** Copies of all the tensors equal a network's dictionary, as in 7.12. Sorting the pull would undo 7.304. Test: `test_copies_of_pulled_tensors_confirm_no_order`, expected to fail.
