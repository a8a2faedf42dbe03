# 16.5: A change of `to_numpy()`'s arrays changed the saved file

- **Found by** the clients tester, a model.
- **Symptom.** After `weight /= weight.max()`, `save` wrote the changed values under the version's digest.
- **Cause.** The arrays were writable views of the model's content.
- **Fix.** They are views of a copy. Read-only views would have broken programs that work in place.
- **Tests.** `client/test_exports.py::test_changing_a_pulled_models_arrays_does_not_change_its_file`, which failed before.
- **Cost.** One copy of the model for each call.
