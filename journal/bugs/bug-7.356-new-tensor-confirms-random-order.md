# 7.356 A new tensor confirms a loader's random order (open)

- **Found by:** the developer who audited the known issues, a model, on the SDK alone. 92ef98a records the same order.
- **Symptom:** `safetensors.torch.load(content) | {"head": new}` records the loader's random order as the network's, and a `NumPyClient` trains on it without an error.
- **Cause:** The SDK distrusts an order if every tensor has the loader's buffer, or if each run of them is sorted (7.286).
- **Fix:** None. Distrusting a dictionary for one loader's buffer was part of the failed attempt of [7.286](bug-7.286-converted-file-order.md).
- **Test:** `test_new_head_does_not_confirm_the_random_order_of_a_loader` in `tests/agent/test_model_naming.py`, expected to fail.
