# 7.200 A ClientApp that repeats the message's keys trained on a guessed order

- **Found by:** a tester, a model, on real processes. The fix of 7.174 caused it, and no release has it.
- **Symptom:** An app read `enc` and `dec`, of equal shapes, by position, and replied under the keys that it had received. Its update of `dec` was published as that of `enc`, without an error. In 92ef98a the lease failed.
- **Cause:** The box sent its guess under the tensors' names, and took the reply's keys for a confirmation.
- **Fix:** The guess has indices as keys, so only an app that knows the names can confirm an order. Otherwise the lease fails with the app's first error and the advice to submit an order.
- **Test:** `tests/agent/test_model_naming.py::test_app_that_echoes_the_keys_confirms_no_guessed_order`, which failed first. The real run now fails its lease too.
- **Limit:** If the file's own order happens to fit such an app's shapes, its reply is that of an app that reads by name, and is accepted.
- **Follow-up tester, a model:** On a real agent, apps that reply with the received keys or with indices failed their leases, and those with their own names gave the exact model.
- **Closed as a limit:** [tensor-order.md](../tensor-order.md#what-no-rule-can-decide) has the proof, and the last exact check.
