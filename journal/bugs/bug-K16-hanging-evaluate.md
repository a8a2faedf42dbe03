# K16: a hanging evaluate discarded the lease's training

- **Found by** the independent check's author, a model.
- **Symptom.** A lease whose `evaluate` never returned expired without training.
- **Cause.** `evaluate` runs first, and had no timeout but the lease's.
- **Fix.** `agent/site/timing.py` gives it three quarters of the time that the trainer's restart, the training
  and the upload are not expected to need, and at least a tenth of the remaining time. The training time is
  the box's last measurement, or else the declared one. Suspensions do not count. The agent then restarts the
  trainer, trains, and reports `evaluate.timeout`.
- **Tests.** `tests/agent/test_failures.py::test_hung_evaluation_keeps_the_training` and
  `tests/agent/test_timing.py`.
- **Cost.** A healthy `evaluate` that needs nearly all of the lease's spare time is stopped. A lease can still
  become stale before the timeout, when `target_updates` closes rounds early; the box's next lease then skips
  `evaluate`.
- **Rejected or failed.** Training first would need no estimate, but a trainer with local state would then
  evaluate a version with state trained on it, which changes its metrics.
