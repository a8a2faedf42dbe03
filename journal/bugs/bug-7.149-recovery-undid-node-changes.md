# 7.149: a recovery from a minority undid node changes

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** The survivor had been down while one node was added and another removed. After the recovery the removed
  node ran again, and the added one exited.
- **Cause.** The recovery copied the node list from the survivor's log, although the cluster directory had a later one.
- **Fix.** The command sends the latest list that it finds. The survivor writes the latest of that, its own
  `cluster.toml` and its log's into the new log, before any node can read it.
- **Later fixes.** 7.214, 7.215 and 7.239 close its gaps.
- **Tests.** `deployment/test_recovered_nodes.py::test_recovery_from_a_minority_keeps_the_latest_node_list`. The case
  also passes on real processes.
- **Cost.** A supervisor accepts requests of 1 MiB instead of 4 kB.
