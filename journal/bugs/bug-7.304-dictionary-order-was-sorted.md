# 7.304 A dictionary with loaded tensors reached trainers sorted

- **Found by:** the fourth tester of the client fixes, a model, on real processes.
- **Symptom:** With `{**load_file(encoder), "dec.weight": new}`, a trainer that reads `model.values()` swapped equal shapes without an error, and the pulled model was sorted. So were the open cases of 7.297, also for a `ClientApp` that repeats the keys. 92ef98a was right, and documents `to_numpy` as "in their submitted order".
- **Cause:** The fixes of 7.12 and 7.286 discarded an order that they only needed to distrust.
- **Fix:** Such an order is stored as `lomara.unconfirmed_order` wherever 92ef98a stored `lomara.order`. Trainers and pulled models use it, and `is_ordered` stays false. A pulled dictionary is marked, so submitting it confirms nothing. The four real reruns were right, and none of 36 tasks on the random order of `safetensors.torch.load` gave a wrong result.
- **Test:** `tests/agent/test_model_naming.py::test_dictionary_with_loaded_tensors_keeps_its_sequence`, which failed first.
- **Cost:** As on 92ef98a, the random order of `load` reaches trainers and changes the digest, so a repeated submission can get `conflict`, and a copy of such a pulled dictionary can record its order. Earlier agents ignore the entry and sort the names.
- **Open:** A `NumPyClient` still fails on these dictionaries, with the reason (7.297).
- **Review** (the fifth tester of the client fixes, a model): later versions, FedAdam, and merged and split families were right on real processes with a gateway. The review found 7.305 to 7.308, and 7.306 changed the entry's format.
- **Expected failure:** `agent/test_model_naming.py::test_numpy_client_takes_loaded_tensors_with_a_new_head`.
