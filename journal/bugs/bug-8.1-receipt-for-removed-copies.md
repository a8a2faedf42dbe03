# 8.1: A receipt for an update without a copy

- **Found by** the maintenance tester, a model.
- **Symptom.** A gateway stored a sum and lost its link. The operator replaced both holders in turn. When the link returned, the boxes got receipts.
- **Cause.** The state machine counted the names in the report.
- **Fix.** The leader removes each node that has since restarted, left, lost files or been drained from every new blob, and the sender stores the blob again. See [late reports](../late-reports.md).
- **Tests.** `tests/leadership/test_new_blobs.py`, which also checks that no command has an unchecked blob.
- **Cost.** A blob that is in flight while a holder restarts or is drained, or the zones change, is stored twice. For a version, that repeats the aggregation. No format changes.
