# 7.287 A slice that `save_model` omits becomes the whole tensor (open)

- **Found by:** the tester of clients, a model, as a lead; the follow-up tester reproduced it on real processes, also on 92ef98a.
- **Symptom:** A parameter that is a slice of another has the other's shape and values in version 0.
- **Cause:** `safetensors.torch.save_model` records a slice exactly as it records a tie.
- **Not fixed:** The file has neither the slice's shape nor its offset.
- **Test:** `tests/client/test_inputs.py::test_slice_that_save_model_omits_does_not_become_the_whole_tensor`, expected to fail.
