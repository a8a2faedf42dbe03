# 16.6: A TensorBoard export deleted that of an earlier task of the same name

- **Found by** the clients tester, a model.
- **Symptom.** The deleted task's metrics, which the cluster no longer had, were gone.
- **Cause.** An event file did not record its task's ID.
- **Fix.** Its name has the ID. A file of another ID, or of none, moves to a run of its own.
- **Tests.** `client/test_exports.py::test_export_replaces_only_that_of_the_same_submission`, which failed before.
- **Cost.** An export of 0.5.0 stays once, as `TASK (earlier)`.
