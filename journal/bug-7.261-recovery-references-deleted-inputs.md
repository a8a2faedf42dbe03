# 7.261: after a recovery from a lagging coordinator, tasks never published again

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** With separate coordinators, one missed two rounds, and the other two were lost. After `cluster recover` the task
  was stalled with "every copy of 2 blobs is lost", although no aggregator had failed.
- **Cause.** A publication deletes its round's sums, the previous optimizer state and the previous merged model. The survivor's
  state still references them.
- **Fix.** `core/lost_inputs.py`: once every holder has reported such a blob missing, the round is discarded and its boxes train
  again, the optimizer state restarts at zero, and the merged model is composed again. Only blobs and receipts from before
  the last recovery from a minority qualify.
- **Tests.** `tests/core/test_lost_inputs.py`.
- **Cost.** The intact updates of such a round are discarded with it. A disk that returns later cannot complete the round.
- **Not covered.** An open round that gains a receipt before its holders report, as when one is down, still stalls. So does a
  task whose latest model was deleted, because the survivor missed `retain_versions` versions.
- **Follow-up.** An open round and an optimizer state survived a restore, recoveries from a majority and from a current
  minority, paused holders with a failover, and each holder's loss of its blobs in turn. Both open cases have an xfail test.
