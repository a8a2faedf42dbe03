# 14.1: A cancelled member costs its family the share

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** Cancelling one member of a merged family left the others 0.47 to 0.78 (simulated, three seeds). The inherited leases' slices shrank to under 1 Mbps, and they were revoked as stale.
- **Cause.** A lease from before a split takes its priority from one of the groups. Among equally slow ones that was the last, the cancelled member, whose priority is 0. The root developer, a model, found this when another change made the expected failure pass.
- **Fix.** A running group precedes any other. The three seeds now give 0.93 to 0.94.
- **Tests.** `scheduling/test_known_defects.py::test_cancelled_member_leaves_its_family_its_share`.
- **Cost.** None.
