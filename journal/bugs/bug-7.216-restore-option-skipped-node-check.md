# 7.216: `--accept-lost-revocations` also accepted an outdated cluster directory

- **Found by** the follow-up tester of the operator's fixes, a model.
- **Symptom.** With that option, a restore from a copy that predated a removal succeeded, and wrote blobs for the removed
  node, although the one `access.json` showed the removal.
- **Cause.** One method made both checks.
- **Fix.** The node list is always checked.
- **Tests.** `deployment/test_restore_sequences.py::test_restore_refuses_a_directory_that_lacks_an_added_node`, and the
  removal on real processes.
- **Cost.** Whoever has lost both the current directory and an added node's machine must delete the `access.json` files,
  or restore into a new cluster.
- **Follow-up.** On real processes, a restore with that option refused a directory from before a removal and an addition.
