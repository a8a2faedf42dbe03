# 7.315: a follower's removal failed its clients' requests

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** During `cluster remove`, SDK calls through that follower raised `forbidden: node 'node1' was removed from the cluster`, in 2 of 3 runs without a fault. The load's checker showed it first.
- **Cause.** The leader can learn of the removal first. The follower passed the leader's refusal of the node to the user, whose client does not retry `forbidden`.
- **Fix.** The follower answers `unavailable`. It recognizes the refusal by its message, so the leader's answer is unchanged. The real run passes with the race widened by a paused parent process.
- **Test.** `tests/api/test_forwarding.py`: `test_refusal_of_the_forwarding_node_is_retryable`.
