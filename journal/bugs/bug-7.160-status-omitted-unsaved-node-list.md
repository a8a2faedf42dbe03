# 7.160: the status omitted a node that could not save `cluster.toml`

- **Found by** a tester, a model, by reading.
- **Symptom.** Only the node's log said that it would restart with an outdated node list.
- **Cause.** Nothing reported it to the coordinators.
- **Fix.** After 3 s, a worker's health and a coordinator's probe report it, and it becomes the node's problem in the
  status.
- **Tests.** `deployment/test_revoked_access.py::test_status_names_the_nodes_that_cannot_save_their_node_list`, on real
  processes.
- **Cost.** One field in each.
