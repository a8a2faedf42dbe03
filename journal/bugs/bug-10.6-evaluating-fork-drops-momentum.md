# 10.6: A fork that first only evaluated lost its momentum

- **Found by** the arithmetic tester, a model.
- **Symptom.** After its extension, the fork's first step was 1 instead of 3.439.
- **Cause.** A fork with `max_versions = 0` took no optimizer state, though that key can change.
- **Fix.** It takes the state, from cluster version 5. If the version has none, the fork is still accepted, and its extension says that the state starts at zero.
- **Tests.** `core/test_key_effects.py::test_fork_that_first_only_evaluates_keeps_its_optimizer_state`, which failed before.
- **Cost.** Such a fork keeps the state's blob after its parent has dropped it. Its quota already counted that.
