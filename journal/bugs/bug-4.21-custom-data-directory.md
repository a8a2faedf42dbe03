# 4.21: `data_directory` broke the first start and the restore

- **Found by** the operations tester, a model.
- **Symptom.** No cluster formed, and a restore wrote to a path on the operator's machine and exited with 0.
- **Cause.** `init` left the permission to bootstrap in `data/`, and a restore resolved the node's path on the
  wrong machine.
- **Fix.** A restore always fills `data/`. The node moves what it finds there to `data_directory` at its start,
  continues after a crash, and refuses to mix a restore with existing data.
- **Tests.** `tests/deployment/test_restore_sequences.py`:
  `test_first_start_moves_the_permission_to_bootstrap_once`, `test_node_moves_a_restore_to_its_data_directory`.
- **Cost.** The node directory's disk must hold the restored blobs until the start.
