# 7.371 A revoked box repeated its evaluation

- **Found by:** the follow-up tester of the acknowledged evaluations of [7.298](bug-7.298-node-stop-loses-evaluations.md), a model. It was never released.
- **Symptom:** A real agent that was revoked while offline sent its evaluation eight more times. None counted.
- **Cause:** A worker checked the box and its site only at the first message, after it had offered an evaluation scope.
- **Fix:** It offers no scope to a box whose Hello it would refuse. The same run then had no repetition.
- **Test:** `test_revoked_box_gets_no_evaluation_scope` in `tests/aggregator/test_stop.py`, which failed first.
