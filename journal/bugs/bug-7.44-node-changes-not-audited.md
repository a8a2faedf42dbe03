# 7.44: node changes had no audit entry

- **Found by** the operations tester, a model.
- **Symptom.** `cluster add`, `replace` and `remove` were missing from `lomara audit`.
- **Cause.** They write to etcd directly, so that they work without a leader.
- **Fix.** The same etcd transaction stores the entry. The leader moves it to the audit log once, and the command
  waits up to 3 s for that.
- **Tests.** `tests/deployment/test_membership.py`:
  `test_destroyed_node_is_replaced_and_an_aggregator_comes_and_goes`.
- **Cost.** The leader reads etcd once more each second, and these commands take up to a second longer.
