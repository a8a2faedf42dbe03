# 7.53: a released client could not list a site's tasks

- **Found by** the tester of the core's fixes, a model. The fix of K6 caused it.
- **Symptom.** `lomara site tasks` of 92ef98a failed on an upgraded cluster with "unknown field `variance_tensors`".
- **Cause.** That response had the whole spec, and a client refuses a key that it does not know.
- **Fix.** It has a later key only if the task sets it, as every other response with a spec does.
- **Tests.** `tests/api/test_tasks.py::test_site_task_has_no_unset_key_that_an_earlier_client_would_refuse`.
- **Cost.** None. An earlier client still cannot read a spec that sets `variance_tensors`.
