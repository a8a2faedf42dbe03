# 16.1: An exception in `evaluate` left its state to the next lease

- **Found by** the clients tester, a model.
- **Symptom.** A network stayed in evaluation mode, so another task published a `running_mean` of 0.
- **Cause.** Only an exception in training replaced the process, against the manual.
- **Fix.** Every failure replaces it.
- **Tests.** `agent/test_failures.py::test_exception_in_evaluate_leaves_no_state_for_the_next_lease`, which failed before.
- **Cost.** An import after each failed evaluation.
