# 15.6: An action that took effect is reported as failed

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Freeze all nodes for 19 s, and click Pause.
- **Expected.** Progress, then the true outcome or "unknown".
- **Symptom.** Nothing for 19 s, then "The action failed" above a paused task.
- **Cause.** Every exception counted as a failure.
- **Fix.** The page shows at once that it waits. Only a refusal is a failure; any other error is reported as an unknown outcome.
- **Tests.** `api/test_dashboard_failures.py::test_action_whose_reply_times_out_is_not_reported_as_failed`. The first was a strict xfail.
- **Cost.** None.
