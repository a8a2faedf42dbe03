# 7.39: a revoked box's update was published

- **Found by** the operations tester, a model.
- **Symptom.** An update that a worker held was acknowledged 9 s after its box's revocation.
- **Cause.** A revocation only disconnected the box, and left its leases open.
- **Fix.** From log format 3, revoking a box or a site revokes its open leases. A box stays in a sum that its
  gateway has reserved, because a second sum without it would reveal its update.
- **Tests.** `tests/core/test_revocations.py`.
- **Cost.** A box that is reinstated at once still loses those updates. 7.114 covers serials.
