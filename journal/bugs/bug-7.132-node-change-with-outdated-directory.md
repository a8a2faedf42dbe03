# 7.132: after a restore, a node change from an outdated cluster directory dropped nodes

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** `cluster add` from an older copy removed a node that the copy lacked, without a drain.
- **Cause.** A restored etcd has no node list, so the command started from the directory's.
- **Fix.** Until etcd has a list, the command takes it from the supervisors, whose status now has the whole file.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_first_change_in_etcd_keeps_the_nodes_that_the_copy_lacks`.
- **Cost.** A supervisor's status is larger.
