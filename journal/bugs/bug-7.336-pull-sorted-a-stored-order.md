# 7.336 A pull sorted a file that was stored in the network's order (partly open)

- **Found by:** the seventh tester of the client fixes, a model, on real processes.
- **Symptom:** The file of 7.309 was pulled, and its `to_state_dict()` was submitted. A native trainer that reads by position swapped tensors without an error. 92ef98a was right, and so was a submission of the pulled model itself.
- **Cause:** Since 7.12, every model without a recorded order was pulled sorted. Only tied names (7.12) and the safetensors library's order of dtypes (7.286) need that.
- **Fix:** Other files are pulled as stored, and marked as unconfirmed. The real rerun was right.
- **Test:** `test_pull_keeps_the_stored_order_of_a_file_without_confirming_it` in `tests/agent/test_model_naming.py`, which failed first.
- **Open:** A writer's order need not be the network's, so a `NumPyClient` still fails on that dictionary, though it was right on 92ef98a. The mark has the limits of 7.307 and 7.310, whose tests are expected to fail. A file with tied names is still pulled sorted.
- **Expected failure:** `agent/test_model_naming.py::test_pull_of_a_library_file_has_the_order_that_trainers_get`, `test_numpy_client_takes_the_pull_of_a_file_stored_in_network_order`.
