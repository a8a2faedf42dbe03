# 7.49: a revoked operator read a worker's statistics

- **Found by** the operations tester, a model.
- **Symptom.** The worker answered 200.
- **Cause.** Workers checked revoked users only for the role `fleet`.
- **Fix.** They also check operators, the only other users that they serve.
- **Tests.** `tests/api/test_revoked_credentials.py`: `test_worker_refuses_a_revoked_operator`.
- **Cost.** None.
