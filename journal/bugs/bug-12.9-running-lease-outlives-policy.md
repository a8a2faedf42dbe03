# 12.9: A running lease kept a GPU and timings that the policy had removed

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** It trained on a GPU that was no longer listed, and an elastic lease still sent its work. Removing a GPU also revoked a newer lease without one.
- **Cause.** The comparison of two policies had neither key, and the box revoked its newest leases whatever was exceeded.
- **Fix.** A lease that sees an undeclared GPU ends, and so does an idle process. `timings` is a rule of an elastic lease. Only the holders of an exceeded resource are revoked.
- **Tests.** `agent/test_policy_limits.py`, whose cases failed before.
- **Cost.** At the upgrade, a box without `timings` does not repeat the saved update of an elastic lease, because the digest of its rules differs.
