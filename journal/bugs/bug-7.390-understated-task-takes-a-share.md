# 7.390 A task that understated `train_seconds` took another tenant's share (open in part)

- **Found by:** a developer, a model, from the two misses of `share_sweep.py --seeds 11000-11019 --training-factor 4`.
- **How it showed:** beside a tenant whose tasks train 4 times as long as declared, 8 of 56 generated workloads gave another tenant's task 0.64 to 0.895.
- **Cause:** the longer leases fit on fewer boxes, so their job lagged without end and outranked the others. They also had no slack, so they could not be suspended.
- **Fix:** such a job [yields](../training-times.md#understated-jobs-yield) to a job that lags.
- **Test:** `test_understated_task_yields_to_a_task_that_needs_every_box` in `tests/scheduling/test_understated_training.py`, whose cases gave 0.74 to 0.86 first.
- **Cost:** the understated task loses share and updates in such a conflict.
- **Open:** the scheduler learns of the error only from finished leases. If none can finish, a neighbour that needs every box in each round gets 0.80. That case is a strict expected failure.
  Counting the times of expired leases gave 0.805 instead of 0.804, and was dropped: the neighbour already lags 46 s when the first of them ends.

## Leases that never finish

The scheduling developer, a model, [fixed](../share-traces.md) the neighbour's loss. Until a lease of a job finishes, its running leases that are overdue twofold set its training time, so it yields
before the first expiry. The neighbour rose from 0.80 to 0.94 in simulation, and from 0.886 to 0.917 on eight real agents. `test_understated_task_yields_before_any_of_its_leases_finishes` failed first.

**Open:** the understated task still publishes only in overdue rounds, 4 versions in place of 3. The expected failure asks for 8.
