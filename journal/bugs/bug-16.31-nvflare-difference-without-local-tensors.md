# 16.31: An NVFlare `DIFF` without the local tensors lost their training

- **Found by** a tester of the fixes, a model.
- **Symptom.** The script trained its local head and sent only the shared differences. Every lease received the submitted head again, with no error.
- **Cause.** The connector filled in every omitted tensor from the received model, so the box's check for omitted local tensors never applied.
- **Fix.** It fills in only the shared tensors, and the box refuses the result as it does a `FULL` one.
- **Tests.** `agent/test_nvflare_runner.py::test_difference_does_not_supply_omitted_local_tensors`, which failed before.
- **Cost.** Such a script must send its local tensors' differences, which stay on the box.
