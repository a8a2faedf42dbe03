# 7.297 Loaded tensors in the network's order lost that order (partly open)

- **Found by:** the third tester of the client fixes, a model, on real processes.
- **Symptom:** With `{name: loaded[name] for name in network.state_dict()}`, a `NumPyClient` failed, and a trainer that reads `model.values()` swapped equal shapes. Both were right on 92ef98a.
- **Cause:** Since 7.12, tensors with the loader's buffers record no order, because `safetensors.torch.load` returns a random one.
- **Fix:** The order is recorded if the tensors are from a mapped file (`safetensors.torch.load_file`), at least two layers have a weight and a bias, and each lists the weight first. The real reruns of an MLP and a BERT were right.
- **Rejected:** Trusting every order other than the mapped file's. Renaming a key with `pop` also changes the order, and tensors would be swapped again.
- **Test:** `tests/client/test_inputs.py::test_loaded_tensors_in_the_order_of_their_network_record_it`, which failed first.
- **Cost:** None measured.
- **Open:** A network with fewer than two biases (that test's second case, expected to fail), and the tensors of the other loaders, whose buffers are those of a random order. Copies of the tensors record the order, as a real run confirmed.
- **Review** (the fourth tester of the client fixes, a model): since [7.304](bug-7.304-dictionary-order-was-sorted.md), the open cases fail a `NumPyClient` with the reason, and no longer swap tensors.
- **Also open:** A mapped file's tensors in reverse, as from a `popitem` loop, list each weight first, so the fix records that order. Real trainers that read by position swapped them, as on 92ef98a. A network of `features` and `classifier` has exactly that order, so no rule separates the two. Test: `test_loaded_tensors_in_reverse_record_no_order`, expected to fail.
