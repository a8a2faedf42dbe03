# 7.308 A loader's random order reaches trainers and the digest (open)

- **Found by:** the fifth tester of the client fixes, a model, on real processes.
- **Symptom:** A second submission of `safetensors.torch.load(content)` is refused. A native trainer that reads by position, and a `ClientApp` that also repeats the keys, swap equal shapes without an error. That app is right with the content itself. A `ClientApp` that replies with its own names is right, and a `NumPyClient` fails with the reason.
- **Cause:** The fix of 7.304 keeps the dictionary's order, as 92ef98a did.
- **Why it is open:** Every random order equals one that a researcher can choose. Sorting brings back 7.304. Ignoring the order in a repeated submission would report success for a corrected order, and keep the wrong one.
- **Tests:** `test_random_order_of_a_loader_does_not_change_the_digest` and the next test in `tests/agent/test_model_naming.py`, expected to fail.
