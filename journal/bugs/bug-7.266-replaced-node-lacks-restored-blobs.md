# 7.266: with `data_directory`, a node that was replaced after a restore lacked its blobs

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Two of three machines were lost. After the documented restore, recovery and replacements, 2 of 6 blobs had no copy.
- **Cause.** `cluster replace` deletes `data/cluster.toml`, by which a node knew that it must move `data/` to `data_directory`.
- **Fix.** It leaves `data/restored-blobs` instead. A node that finds this marker moves the blobs, and nothing else.
- **Tests.** `tests/deployment/test_restored_blobs.py`.
- **Cost.** None.
- **Follow-up.** Ran the case again on real processes, and read the move for interruptions. Nothing found.
