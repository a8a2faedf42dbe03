# 7.152: a removal could lower the node list's version

- **Found by** a tester, a model, by reading.
- **Symptom.** A copy of the cluster directory removed a node that had never started. Its certificate stayed valid, and
  the earlier list outranked the new one.
- **Cause.** The version counts revoked serials, and neither the copy nor etcd knew the node's.
- **Fix.** `cluster add` and `replace` store the serial in etcd. If a removal still finds none, it revokes a random one,
  which raises the version without a key that an earlier release would refuse.
- **Tests.** `deployment/test_outdated_directory.py`: `test_removal_revokes_a_node_that_never_started` and
  `test_removal_without_a_known_certificate_raises_the_version`.
- **Cost.** One more etcd write for each such command.
