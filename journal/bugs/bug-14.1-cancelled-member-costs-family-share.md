# 14.1: A cancelled member costs its family the share

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** Cancelling one member of a merged family leaves the others 0.78 (simulated). The inherited leases' slices shrink to under 1 Mbps, and they are revoked as stale.
- **Cause.** Not isolated.
- **Fix.** None has been tried. It is open.
- **Tests.** `scheduling/test_known_defects.py::test_cancelled_member_leaves_its_family_its_share`, as a strict xfail.
