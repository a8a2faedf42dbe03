# 16.81 With many limits at once, a leader that lacks CPU time stops receipts

Open, and no fix was tried.

- **Found by:** the status developer, a model, in one run on real processes whose cores were full. Repeat it on idle cores first.
- **Symptom:** With 1,120 running tasks, 8,000 ended ones and 100 reads a second, another tenant got 7% of its receipts, and `pause` no answer. That lasted a minute beyond the reads. See the [figures](../bounded-reads.md).
- **Leads:** Without reads, `Scheduler.plan` had 36% of the leader's samples, `Scheduler._refresh` 17% and `ClusterState.list_active_jobs` 15%. The last visits the ended tasks' jobs too.
  New connections timed out in their handshakes, which precede all admission.
- **Test:** None. It needs a saturated leader.
