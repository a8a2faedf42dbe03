# 16.118 Two bad inputs gave a traceback

- **Found by:** the client tester, a model, through the CLI.
- **Symptom:** A workload whose `sites` or `min_sites` is invalid ended with a traceback. So did an MLflow export to a file that is no database.
- **Cause:** A workload's task keys were checked together only when the task was submitted. MLflow passes on its database's errors.
- **Fix:** Loading a workload builds each task's spec. The export reports the database's own message.
- **Tests:** `simulation/test_workload.py::test_invalid_workload_names_the_cause` and `client/test_exports.py::test_mlflow_export_names_a_file_that_is_no_database`.
- **Cost:** None.
- **Follow-up:** The fix imported SQLAlchemy, which no extra declared, so `test_imports.py` failed. The extra `mlflow` now does.
