# 9.9: a partly cut leader of a cell or of the root never resigned

- **Found by** the cells tester, a model.
- **Symptom.** Tasks stopped publishing while one leader was cut from two aggregators.
- **Cause.** The check for unreachable holders scanned only the cell's own blobs. A cell also reads the root's models, and the root reads the cells' sums.
- **Fix.** It scans `remote_blobs` too.
- **Tests.** `test_isolation.py::test_leader_resigns_if_only_a_follower_reaches_a_blob`, with `add_remote_blob`.
- **Cost.** An election in that case.
