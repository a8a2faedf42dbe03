# 16.71 Past 1,000 versions, a repeated export deleted the only copy of the early metrics

- **Found by:** the tester at the limits, a model, on real processes.
- **Symptom:** An export at version 1,200 replaced one that had steps 1 to 200, which the cluster had dropped. `watch_task` skipped such versions silently.
- **Cause:** Both exports assumed that the cluster still has everything that they replace.
- **Fix:** They carry over the earlier export's steps that have no record. TensorBoard's new file is whole before the old one is deleted. `watch_task` warns of a gap.
- **Tests:** The last three of `client/test_exports.py`.
- **Cost:** An export reads its predecessor.
