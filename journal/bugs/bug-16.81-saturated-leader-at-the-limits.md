# 16.81 With many limits at once, a leader that lacks CPU time stops receipts

Narrowed, and still open.

- **Found by:** the status developer, a model, in one run on real processes whose cores were full.
- **Symptom:** With 1,120 running tasks, 8,000 ended ones and 100 reads a second, another tenant got 7% of its receipts, and `pause` no answer. That lasted a minute beyond the reads. See the [figures](../bounded-reads.md).
  New connections timed out in their handshakes, which precede all admission.
- **Cause:** Each step of the clock, each review of the rounds and each refresh of the scheduler visited every job, those of ended tasks too. Each publication searched all jobs.
- **Fix:** Those passes use an [index of the active jobs](../active-jobs.md), and a publication finds its job by name.
- **Tests:** `leadership/test_many_tasks.py` counts executed lines. The deterministic runs and the state machine's scenarios compare the index with a scan.
- **Cost:** Two dictionaries in each replica. Nothing stored or sent changes.

A flood of evaluations had a cause of its own.

- **Symptom:** Training kept 54% of its receipts, and another tenant 61 to 80%.
- **Cause:** Nothing limited the leader's time for evaluations, and other reports waited behind them.
- **Fix:** A [window](../evaluation-window.md) gives them the time that other work leaves, and tenants take turns. Training keeps 92 to 97%, and the other tenant at least 93%.
- **Tests:** `api/test_deferral_window.py`, `api/test_worker_link.py::test_busy_leader_takes_few_evaluations_at_once_and_awaits_the_rest` and `aggregator/test_report_queue.py`.
- **Cost:** A trailing field of `OrderFrame`. The flood takes 1.6 times as long by itself, and 3 to 4 times beside heavy training.

These parts are open.

- Every running task costs the leader time in each step of the clock and each review. [Spacing the refreshes](../active-jobs.md#spacing-the-refreshes) removed 60% of the lines for a task without boxes.
  `test_plan_executes_few_lines_for_a_task_without_boxes` is the strict xfail.
- With 1,990 running tasks and reads, another tenant kept 82 to 96% of its receipts in single runs, and the target is 90%.

The statuses without a leader in those runs were probably [16.89](bug-16.89-follower-forgets-leader-after-a-slow-read.md).
