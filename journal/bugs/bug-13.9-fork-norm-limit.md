# 13.9: A fork had the norm limit of its parent's version 0

- **Found by** the arithmetic tester, a model.
- **Symptom.** A fork rejected updates that its parent accepted, and never published.
- **Cause.** It copied the parent's `ModelInfo`, whose norm is that of version 0.
- **Fix.** Each version records the job's model norm, and a fork starts with it. A version without one gives the parent's present norm. It waits for cluster version 5.
- **Tests.** `core/test_limits.py::test_fork_has_the_limit_of_its_own_version`, which failed before.
- **Cost.** One number in each version's record.
