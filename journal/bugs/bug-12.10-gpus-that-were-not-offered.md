# 12.10: Trainers saw GPUs that were not offered

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** The import check saw every GPU. Under `CUDA_VISIBLE_DEVICES=4,5`, `gpus = [0, 1]` gave out GPUs 0 and 1. A sandbox lost `CUDA_DEVICE_ORDER`.
- **Cause.** Only a lease set the variable, and only a number of GPUs was compared with the agent's own list.
- **Fix.** The check sees the offered GPUs. An index outside the agent's list is ambiguous, and is refused. The sandbox inherits the order.
- **Tests.** `agent/test_policy_limits.py`, whose cases failed before. `CUDA_DEVICE_ORDER` has no test. `agent/test_devices.py` accepted an index outside the list, and now uses one inside it.
- **Cost.** Such a policy must be corrected.
