# 7.12 The order of a loaded file was recorded as the network's

Fixed. Found by the tester of clients and connectors, a model.

**How it showed.** A researcher submitted `safetensors.torch.load(content)`, and a `NumPyClient` got permuted arrays.

**Cause.** The SDK trusted every order but the sorted one and that of its own layout. In safetensors 0.8, `load` returns a
random order, and `load_file` orders dtypes of one size differently than Lomara does.

**Fix.** The SDK recognizes `load_file`'s order for any order of dtypes, and `load`'s tensors by their buffers. A pulled
model without an order lists its names sorted; with tied names it had looked ordered when submitted again.

**What cannot be seen.** Copies of `load`'s tensors in its random order equal the dictionary of a network with that order.

**Tests.** `tests/agent/test_model_naming.py`: `test_tensors_loaded_from_a_file_record_no_order` and
`test_pulled_model_with_ties_gains_no_order`, which fail without the fix.

**Cost.** A hand-built dictionary that looks like a loaded file records no order, and a `NumPyClient` fails with that reason.
