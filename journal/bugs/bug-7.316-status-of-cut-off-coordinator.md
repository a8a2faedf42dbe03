# 7.316: the status reported no quorum in a cluster that had one

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With the profile's first coordinator cut off from its peers, `lomara status` exited with 1, called the others unreachable and named a forced recovery, while `task list` worked.
- **Cause.** A status without a quorum is a successful response, so the client did not fail over.
- **Fix.** After such a status, `Client.get_status` looks for a ready coordinator and asks it. The real run passes. Without any quorum, the status costs one more request to each coordinator.
- **Test.** `tests/api/test_forwarding.py`: `test_client_takes_the_status_from_a_coordinator_with_a_quorum`.
