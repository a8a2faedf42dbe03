# 4.4: workers exceeded their memory budget

- **Found by** the storage tester, a model.
- **Symptom.** Over 1,100 MB with a budget of 400 and a stalled disk. Concurrent aggregations exceeded the budget
  without a fault.
- **Cause.** Cancelled writes kept their buffers in the executor's queue and threads. Aggregations were limited by
  count, not by size.
- **Fix.** Disk calls queue outside the executor, and none starts while two abandoned ones run. Aggregations wait for
  half of the budget. That alone left a growth of 354 MB with a budget of 200, so an aggregation also evicts cached
  blobs and other rounds' subtotals. The growth is then 278 MB: one aggregation of 140 MB, one sum and one copy of
  each kind always run, since refusing them would stop the task.
- **Tests.** `storage/test_stalled_disks.py::test_cancelled_calls_to_a_stalled_disk_keep_few_buffers`,
  `aggregator/test_rounds.py::test_concurrent_aggregations_fit_the_memory_budget` and
  `aggregator/test_subtotals.py::test_subtotal_is_dropped_only_if_an_aggregation_needs_its_memory`.
- **Cost.** Large aggregations on one worker run one at a time, and a dropped subtotal is added again at the seal.
- **Expected failure.** `aggregator/test_rounds.py::test_one_aggregation_fits_the_memory_budget`: a 4 MB model peaks at
  14 MB with a budget of 10.
- **Failed attempt.** With the total and the new model in mapped files, aggregating a 100 MB model still grew the resident
  memory by 295 MB, though only 100 MB was anonymous. A page fault on a stalled disk would also block the event loop. A
  fix has to add, transfer, optimize and store by byte range, and each of those steps now takes whole buffers.
