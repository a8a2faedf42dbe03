# 7.51: a slow store never completed

- **Found by** the developer of the inventories, a model, from reading.
- **Symptom.** In a test, a result that took 310 s to store was refused, as each later attempt would be.
- **Cause.** The blob horizon advanced regardless of stores in progress. A copy below 2 MB/s also ran into a total
  timeout.
- **Fix.** A copy has no total timeout. A worker reports the time of its oldest unreported blob, and
  `AdvanceTime.max_blob_horizon` keeps the horizon before it.
- **Tests.** `leadership/test_health.py::test_aggregation_that_stores_for_longer_than_the_horizon_publishes` and
  `storage/test_stalled_disks.py::test_slow_copy_completes_and_is_reported`.
- **Cost.** A trailing field in the log; orphans are deleted later meanwhile. A failover during such a store costs
  that attempt. A coordinator's store of a submission does not hold the horizon.
