# 7.81: a leader with an outdated cluster.toml kept the old copy count

- **Found by** a tester, a model, as a lead.
- **Symptom.** After growth to five coordinators, `copy_count` was still 2 after 90 s if the leader's node could not write files.
- **Cause.** The leader took `copy_count` from its own file.
- **Fix.** The leader reads it from etcd's node list. The file can only raise it, at the start of a term.
- **Tests.** `deployment/test_membership.py::test_copy_count_rises_although_the_leader_cannot_write_its_node_list`.
- **Cost.** One etcd read each second.
