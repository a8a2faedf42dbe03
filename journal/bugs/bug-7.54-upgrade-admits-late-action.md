# 7.54: a late action reached the next task during a rolling upgrade

- **Found by** the tester of the core's fixes, a model. The fix of 2.20 caused it.
- **Symptom.** A `cancel` waited 2 s in a paused, upgraded follower while its task was deleted and submitted
  again. The leader, still at 92ef98a, cancelled the new task.
- **Cause.** The follower no longer sent `waited_seconds`, and that leader ignores `start_time`.
- **Fix.** It sends both, and reads the leader's clock before each attempt until a leader offers it.
- **Tests.** `tests/api/test_late_requests.py::test_follower_dates_an_action_during_a_rolling_upgrade`.
- **Cost.** One field in each forwarded request. Reading the clock counts toward the 8 s of a request.
