# 2.18: an empty evaluation looped or stalled its task

- **Found by** the agent tester (the stall: the design review), a model.
- **Symptom.** A box without held-out samples took 20 or more leases a second. One evaluation without scalars
  left a task that only evaluates running for ever.
- **Cause.** `evaluated` without an evaluation was a success, so it had no backoff. The job's counter and the
  version's could disagree.
- **Fix.** The state machine turns such a release into a failure, whichever agent sends it, and the agent
  reports `evaluate.no_samples`. Demand derives from the version's record alone. A task that only evaluates
  can be `stalled`.
- **Tests.** In `tests/core/test_evaluations.py`: `test_evaluation_lease_without_a_result_fails`.
  `tests/agent/test_failures.py::test_evaluation_lease_without_samples_fails`.
- **Cost.** An evaluation with no declared scalar no longer counts toward `evaluation_box_count`.
