# 7.323: `lomara up` failed once the user `operator` was revoked

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** `lomara up` waited for 90 s, failed and killed the nodes.
- **Cause.** It read the status with the directory's operator profile, as the node changes did before 7.181.
- **Fix.** If that profile is refused, it uses a temporary monitor profile. The real run passes.
- **Test.** `tests/deployment/test_local.py`: `test_cluster_is_ready_although_its_operator_is_revoked`.
