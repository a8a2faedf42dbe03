# 4.22: replacing the wrong node ended the quorum

- **Found by** the operations tester, a model.
- **Symptom.** With one coordinator lost, `cluster replace` of another made that one exit, and could not be undone.
- **Cause.** Nothing checked that a quorum remained.
- **Fix.** A change of a coordinator's entry needs a live majority of etcd's voters among the others.
- **Tests.** `tests/deployment/test_membership.py`:
  `test_destroyed_node_is_replaced_and_an_aggregator_comes_and_goes`.
- **Cost.** None.
