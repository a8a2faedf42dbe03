# 7.101: a node that could not write `cluster.toml` admitted a removed node

- **Found by** a developer, a model, from a lead.
- **Symptom.** The node's ports kept accepting the removed node's certificate.
- **Cause.** The file was the only way from the node process to its servers, and a failed write was ignored. etcd's
  revocation list was on the same disk.
- **Fix.** The servers read the list from a file in memory until `cluster.toml` has it. The write runs in a thread, and is
  logged and repeated if it fails. etcd's revocation list is always in memory.
- **Test.** `deployment/test_revoked_access.py::test_node_that_cannot_save_its_node_list_refuses_a_removed_node`.
- **Cost.** None. A node that restarts with the old file uses it until it reaches a quorum, like one that was down.
