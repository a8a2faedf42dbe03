# 16.104 An added scalar got a mean of only the later results

- **Found by:** a tester, a model, as a lead from reading. The developer of `best`, a model, reproduced it on the state machine.
- **Symptom:** Version 0 had one of two results. A scalar was added, and `max_versions` then set to 0. The version listed the second box's value as the mean of both.
- **Cause:** The scalars that all results declared were recorded only while `max_versions` was 0.
- **Fix:** They are recorded for every result of version 0.
- **Test:** `core/test_key_effects.py::test_scalar_that_is_added_before_a_task_stops_training_gets_no_partial_mean`, which failed before.
- **Cost:** One list of names for each task with evaluations.
