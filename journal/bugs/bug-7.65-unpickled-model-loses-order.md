# 7.65 Unpickled NumPy arrays lose their order

- **Found by:** the tester of the agent's fixes, a model. A regression; `92ef98a` does not have it.
- **Symptom:** A dictionary of arrays from a pickle of protocol 5 recorded no order, so every lease of a `NumPyClient`
  failed.
- **Cause:** The fix of 7.12 recognizes `safetensors.numpy.load` by its byte buffers, and NumPy unpickles into the same
  ones.
- **Fix:** An unpickled array has a copy of its dtype, so `dtype.isbuiltin` tells them apart.
- **Test:** `tests/agent/test_model_naming.py::test_unpickled_arrays_record_their_order`, which failed before the fix.
- **Cost:** It relies on NumPy's behaviour, which the test checks.
