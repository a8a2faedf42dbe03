# 7.181: node changes failed once the user `operator` was revoked

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After that revocation, `cluster add` committed the node but exited with 1, and `cluster remove` always failed.
- **Cause.** Both drain through the API, for which they used the cluster directory's `operator/` profile.
- **Fix.** They issue a temporary profile, `node-change`, from the directory's authority, and use the current coordinators.
- **Tests.** `tests/deployment/test_node_change_checks.py`: `test_nodes_change_after_the_first_operator_is_revoked`.
- **Cost.** Their `drain_node` audit entries have the actor `operator:node-change`.
