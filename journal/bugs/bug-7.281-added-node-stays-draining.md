# 7.281: after an interrupted `cluster add` of a removed name, the node stayed draining

- **Found by** the tester of the operator's tools by reading, and shown by its follow-up tester on real processes. Both are models.
- **Symptom.** `cluster add` was killed after its commit. After the `cluster replace` that a second `add` advises, the node was draining.
- **Cause.** A removal leaves the name draining, and `add` ended that in its last step.
- **Fix.** It does so just before the commit, while `add` can still be repeated.
- **Tests.** `tests/deployment/test_node_list_versions.py`: `test_node_is_not_added_until_its_name_has_stopped_draining`.
- **Cost.** Without a leader, `add` now fails before its commit instead of after it.
- **Follow-up.** A new tester, a model, repeated the real run, and added a node just after the leader was killed and a removed name just after a recovery from a minority. No node stayed draining.
