# 12.17: An update waited longer than `hold_seconds`

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** 48 s with `hold_seconds = 40`.
- **Cause.** A send time near the previous sum was skipped, which added up to a quarter of the interval.
- **Fix.** No send time is later than the arrival plus `hold_seconds`.
- **Tests.** `gateway/test_rules.py::test_send_time_that_moved_later_is_not_used_twice` expected a wait of 158 s of 150. It now expects 150, which failed before, and keeps a case of the skipped time.
- **Cost.** The next update can then miss its round, as the sum at 150 s uses the following send time.
