# 3.6: a restore left old node lists

- **Found by** the operations tester, a model.
- **Symptom.** After a restore a removed node rejoined, five coordinators kept two copies, or no cluster formed.
- **Cause.** The operator's copy of each node directory kept the `cluster.toml` of its creation, and a restored log
  has no node list.
- **Fix.** A restore writes the current list to each node directory and to its `data/`, from which the node
  installs it at its start. Access records list the revoked node certificates, so a restore refuses a cluster
  directory that lacks a removal.
- **Tests.** `tests/deployment/test_restore_sequences.py`:
  `test_restore_gives_every_directory_the_current_node_list`.
- **Cost.** None.
