# 7.264: `certificate reissue` from an outdated cluster directory certified a replaced node's old key

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** After `cluster replace --host`, the safe copy of the directory reissued that node's certificate without the documented
  warning. With that certificate the node did not start.
- **Cause.** The command read the revoked serials only from its own `cluster.toml`.
- **Fix.** It asks the supervisors for the latest node list, and also names the nodes that the copy lacks.
- **Tests.** `tests/deployment/test_outdated_directory.py`: `test_reissue_skips_a_node_to_which_another_copy_gave_a_new_key`.
- **Cost.** It waits about a second for an unreachable coordinator. If none answers, it knows only its own list.
- **Follow-up.** Ran the case again on real processes, and a reissue with every node stopped. Nothing found.
