# 1.1: a pending change with `weight` made the log unreplayable

- **Found by** the tasks and replay testers, both models.
- **Symptom.** After a pending change that repeated `weight`, and then a weight change, followers exited with `cannot
  replay batch`. After the leader's restart no coordinator started.
- **Cause.** `apply_due_changes` validated the patch again and raised in the middle of a publication.
  `Controller.apply` took that for a refusal, so the leader kept the new version and did not log the frame of reports.
- **Fix.** `protocol/merge_patches.py:apply_change` ignores an accepted change's `weight`. The SDK's `compare_specs` had the
  same mistake. An error in a command that has no refusal now ends the term.
- **Clusters that had stopped.** `core/log_repair.py` infers the missing publication from the first command that
  depends on it: a gap in a worker's sequence, a refused command, or a sum on an unknown model. It then takes logged
  grants and publications as facts. `core/lost_versions.py` gives the version its number and metrics. The change that
  the old leader dropped stays dropped, since later versions were trained without it.
- **Measured.** Three real clusters that 92ef98a had stopped, two at version 15 and one at version 2, started with
  this code and continued. Every other version had the same model and manifest, and no receipt was lost or doubled. Of
  600 logs that 92ef98a wrote in process, 598 gave every version its number and every logged one its digest. Where the
  frame had only the publication, 298 of 300 also had the same update counts and pending updates. Where it had other
  reports too, 165 of 300 had; in 30 some pending updates were missing, and 2 listed some that the leader did not.
- **Still open.** The log does not have the digests of that one version's model and manifest, so a pull answers
  `not_found`. If it is the latest version, the task continues from the newest retained model, or is cancelled if there
  is none. The leader keeps the orphans from the time of its aggregation (`leadership/unlogged_versions.py`), and
  `lomara status` names the cause, those files and the recovery. On a real cluster that 92ef98a had damaged,
  `head -c -36` of a named file had the version's digest. Adopting the files automatically would need a new
  report and a new command, and was not built. In the other 2 of the 600 logs no later command depends on the frame,
  so no replica can tell that the version was published.
- **Rejected.** Looking ahead in the log would place the publication exactly, but a replica that follows a live leader
  cannot, so replicas would differ.
- **Tests.** `core/test_atomic_commands.py`, `leadership/test_fault_containment.py`,
  `compatibility/test_stored_incomplete_logs.py` and the [command sequences](../command-sequences.md).
- **Cost.** Two modules that only logs of format 2 need.
