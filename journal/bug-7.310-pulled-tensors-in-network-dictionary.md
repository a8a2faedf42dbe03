# 7.310 Pulled tensors in a network's dictionary confirm no order (open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** A BatchNorm network's `load_file` tensors were submitted and pulled. With `{**network.state_dict(), **pulled}`, a `NumPyClient` then failed its lease. 92ef98a was right. So are `load_state_dict(pulled)` before the submission, and a pull of the submitted file's content.
- **Cause:** Since 7.305 such a mixed-dtype dictionary stores an unconfirmed order, and since 7.307 any of its pulled tensors makes a dictionary's order unconfirmed.
- **Why it is open:** It is the cost of 7.307, and no fix was tried. Trusting a changed order would confirm a random one after a key is renamed with `pop` (7.297).
- **Test:** `test_pulled_tensors_in_a_dictionary_of_the_network_record_its_order` in `tests/agent/test_model_naming.py`, expected to fail.
