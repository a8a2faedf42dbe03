# 7.151: a restore from an outdated cluster directory omitted added nodes

- **Found by** a tester, a model, by reading.
- **Symptom.** The restore succeeded with the earlier nodes. After a growth to five coordinators, it counted a majority
  of three.
- **Cause.** `access.json` recorded only removals.
- **Fix.** It also records the node names. A record with the same removals and more nodes than the directory refuses the
  restore. An earlier release's record has no names.
- **Tests.** `deployment/test_restore_sequences.py::test_restore_refuses_a_directory_that_lacks_an_added_node`.
- **Cost.** One more write of `access.json` for each added node.
