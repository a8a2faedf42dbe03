# 9.8: One early release made idle servers appear overloaded

- **Found by** the blobs tester, a model.
- **Symptom.** Idle workers showed a load of 650%, and a third of the boxes got no lease.
- **Cause.** The first lease to finish set the job's mean duration, though the first are the shortest.
- **Fix.** Until 100 have finished, the other leases count with their nominal time, if that is over twice the mean. Without that condition, honest leases exceeded a byte limit in `leadership/test_credits.py`.
- **Tests.** `leadership/test_untrusted_releases.py::test_one_early_release_does_not_make_idle_workers_appear_loaded`, which measured a load of 25 instead of 0.1 before.
- **Cost.** The first 100 leases of a task that overstates `train_seconds` more than twice consume too few credits. A false release can still double the apparent load.
