# 11.18: Exported times shifted by the cluster's downtime

- **Found by** the study tester, a model.
- **Symptom.** After an outage of 40 s, TensorBoard and MLflow had earlier versions 40 s too late.
- **Cause.** The exports derived each time from cluster time, which stands still in an outage.
- **Fix.** They use each version's `publish_wall_time`. Only a version of the first release has none.
- **Tests.** `client/test_exports.py::test_export_has_the_recorded_time_of_each_version`, which failed before.
- **Cost.** None.
