# 7.261: after a recovery from a lagging coordinator, tasks never published again

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With separate coordinators, one missed two rounds, and the other two were lost. After `cluster recover` the task
  was stalled with "every copy of 2 blobs is lost", although no aggregator had failed.
- **Cause.** A publication deletes its round's sums, the previous optimizer state and the previous merged model. The survivor's
  state still references them.
- **First fix.** Once every holder had reported such a blob missing, the state machine discarded the whole round or the optimizer
  state. A round with a later receipt still stalled, and so did a task whose latest model was deleted.
- **Fix.** `lomara task recover` replaced that rule: see [task-recovery.md](../task-recovery.md).
- **Tests.** `tests/core/test_recovery.py`.
