# 10.7: A fork that was repeated with `--reset-optimizer` kept its momentum

- **Found by** the clients tester, a model.
- **Symptom.** The second command succeeded, and changed nothing.
- **Cause.** A repetition was recognized by its source and spec, and the option is in neither.
- **Fix.** The task records the option from cluster version 5, and a request that differs in it is a conflict.
- **Tests.** `core/test_key_effects.py::test_repeated_fork_must_treat_the_optimizer_alike`, which failed before.
- **Cost.** An earlier fork counts as not reset.
