# 7.140: a removal from an outdated cluster directory left an etcd voter

- **Found by** the tester of the log's fixes, a model.
- **Symptom.** An aggregator was removed and added again as a coordinator. `cluster remove` from a copy that predated this
  succeeded, but etcd kept four voters for three coordinators. One crash then lost the quorum.
- **Cause.** The command took the node's roles from the directory, and they decide on the drain and the member's removal.
- **Fix.** It takes them from the committed node list. Supervisors remove a member that belongs to no listed coordinator, once
  each of those has its own, which repairs a cluster that already has such a voter.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_removal_takes_the_roles_from_the_cluster`, and
  `test_recovered_nodes.py::test_voter_of_an_unlisted_node_is_removed`.
- **Cost.** One more read of the membership for each removal.
