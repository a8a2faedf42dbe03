# 7.287 A slice that `save_model` omits becomes the whole tensor (open)

- **Found by:** the tester of clients, a model, as a lead; the follow-up tester reproduced it on real processes, also on 92ef98a.
- **Symptom:** A parameter that is a slice of another has the other's shape and values in version 0.
- **Cause:** `safetensors.torch.save_model` records a slice exactly as it records a tie.
- **Not fixed:** The file has neither the slice's shape nor its offset.
- **Proof:** For two `Linear(2, 2)` layers, `save_model` wrote byte-identical files with `second.weight = first.weight` and with `Parameter(first.weight[:1])`. So whatever refuses or omits the slice does the same to every documented tie.
- **Extent:** Only the name's entry in a pulled or loaded model is wrong. On real processes, as a second tester confirmed, no update was accepted: `load_state_dict` raised a size mismatch, and a trainer that skipped the name got `invalid_tensors`. Submitting the `state_dict` worked.
- **Changed:** The log of that refusal names the ambiguity (`test_trained_slice_of_a_tied_tensor_is_refused_with_the_cause`, which failed first).
- **Test:** `tests/client/test_inputs.py::test_slice_that_save_model_omits_does_not_become_the_whole_tensor`, expected to fail.
