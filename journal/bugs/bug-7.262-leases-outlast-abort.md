# 7.262 Tasks with `abort_seconds` that shared an uplink never published (open in part)

- **Found by:** the core tester, a model, from a stall in a random load.
- **Symptom:** A lease took 5 s with a box's whole uplink and 9 s with half. With `abort_seconds = 7`, one task published 10 versions in 55 s, and two tasks none. Status blamed `max_staleness`, as it did for an `abort_seconds` under `train_seconds`, which got no warning.
- **Cause:** The scheduler sized slices for the staleness deadline, and never read `abort_seconds`.
- **Fix:** Once a job has had an abort, a round under its minimum plans its leases to end before the next, and grants none that would fit only in a fresh round. A lease that never fits is still granted, since its estimate may be too high. Submission and status name `abort_seconds` if too few boxes can meet it. The real run then published 9 and 4 versions.
- **Open:** A box that cannot suspend leases may always be busy with the other task when an aborted round restarts. The real run published 8 and 0 versions. Such a box would have to stay idle for the restart.
- **Test:** `tests/scheduling/test_aborts.py`, with an expected failure for the open part.
- **Cost:** After a task's first abort, its leases can take more of a box's uplink, and a slow box can wait for a round's minimum.
- **Follow-up:** a second tester simulated tasks with `abort_seconds` under failovers, site pauses and withdrawals, before and after. There, no task that kept its share lost it.
- **Also open:** Of 14 generated workloads with `abort_seconds` on every task, one gained its share, and seed 7101 lost it: 0.937 before, 0.892 now. Its task has leases of about 200 s and `abort_seconds = 240`, and is aborted three times in place of once. Withholding a lease only if too few are running gave 0.794. Never withholding gave 0.868, and broke the fix's test. It is an expected failure.
- **An attempt at the versions (the rounds developer, a model):** `keep_slot_idle` ignores the abort time when it asks whether the job could start now, and gives the awaited lease no least uplink, so no other lease seems to block it.
  With both corrected, the worse task's versions in six workloads went from 2, 3, 4, 8, 8 and 2 to 3, 7, 8, 8, 15 and 2. The first is the test's, which needs 6. Ranking the awaited job by its projected lag, or 10 s more, left that at 3.
  It is not in the scheduler, since nobody has measured what the idle boxes cost a task without aborts.
