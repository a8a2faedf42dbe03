# 15.6: An action that took effect is reported as failed

- **Found by** a tester of release 0.5.0, a model.
- **Steps.** Freeze all nodes for 19 s, and click Pause.
- **Expected.** Progress, then the true outcome or "unknown".
- **Symptom.** Nothing for 19 s, then "The action failed" above a paused task.
- **Fix.** None has been tried. It is open.
- **Tests.** `api/test_dashboard_open_bugs.py::test_action_whose_reply_times_out_is_not_reported_as_failed`, as a strict xfail.
