# 16.2: A result without its local tensors silently lost their training

- **Found by** the clients tester, a model.
- **Symptom.** A FedBN trainer in PyTorch omitted them, and the box kept the submitted values for ever.
- **Cause.** An omitted tensor was taken from the trainer's input, which is right only if it was trained in place.
- **Fix.** The lease fails with `invalid_tensors` if none of the omitted ones has changed, and the box's log names one.
- **Tests.** `agent/test_local_tensor_files.py::test_result_may_omit_local_tensors_only_if_it_trained_them_in_place`, which failed before.
- **Cost.** A trainer that omits local tensors which it never trains must return them.
