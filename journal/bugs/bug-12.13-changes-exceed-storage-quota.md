# 12.13: Changes exceeded a storage quota, and NaN removed it

- **Found by** the clients and followups tester, a model.
- **Symptom.** Continuing a task that had stopped early reserved nothing. Each new `best_metric` kept one more model. `set_quota(nan)` succeeded.
- **Cause.** The quota had its own list of the keys that continue a task, and counted one best version. JSON has no NaN, so it became null.
- **Fix.** The list comes from `protocol/key_effects.py`, and each ranking reserves a model, from cluster version 5. The SDK refuses such a number in every request.
- **Tests.** The three on quotas and numbers in `core/test_key_effects.py`, which failed before.
- **Cost.** A task that has had several metrics reserves more.
