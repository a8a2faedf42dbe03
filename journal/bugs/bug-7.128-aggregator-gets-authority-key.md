# 7.128: a coordinator that was added again as an aggregator got the client CA's key

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** After `cluster remove` and `cluster add` of one name, the aggregator's directory had `client-ca.key`.
- **Cause.** `create_node_directory` reused the old directory.
- **Fix.** It deletes that key for a node that is no coordinator.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_former_coordinator_has_no_authority_key_as_an_aggregator`.
- **Cost.** None.
