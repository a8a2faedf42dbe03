# 16.81 With many limits at once, a leader that lacks CPU time stops receipts

Narrowed, and still open.

- **Found by:** the status developer, a model, in one run on real processes whose cores were full.
- **Symptom:** With 1,120 running tasks, 8,000 ended ones and 100 reads a second, another tenant got 7% of its receipts, and `pause` no answer. That lasted a minute beyond the reads. See the [figures](../bounded-reads.md).
  New connections timed out in their handshakes, which precede all admission.
- **Cause:** Each step of the clock, each review of the rounds and each refresh of the scheduler visited every job, those of ended tasks too. Each publication searched all jobs.
- **Fix:** Those passes use an [index of the active jobs](../active-jobs.md), and a publication finds its job by name.
- **Tests:** `leadership/test_many_tasks.py` counts executed lines. The deterministic runs and the state machine's scenarios compare the index with a scan.
- **Cost:** Two dictionaries in each replica. Nothing stored or sent changes.
- **Open:**
  - Every running task costs the leader time in each pass, even one without boxes. `test_plan_executes_few_lines_for_a_task_without_boxes` is the strict xfail. No fix was built, because skipping or spacing those visits changes decisions.
  - With reads, another tenant still kept only 82% of its receipts, and the target is 90%.
  - The flood of evaluations was neither profiled nor repeated.
  - In the run after the fix, on full cores, 20 of the 23 statuses that were not refused named no leader, without an election. The cause is not established. A follower forgets its leader after one failed read of the log, in `Driver._follow`.
