# 10.14: Some NVFlare step counts got other weights than in NVFlare

- **Found by** the reviewer of the limits, a model.
- **Symptom.** Counts of 0, 0.4 and `None` failed the lease. NVFlare 2.9 weighs them 1, 0.4 and 1.
- **Cause.** The connector called `round` on whatever the script sent.
- **Fix.** It follows FedAvg's `_get_num_steps_weight`, and rounds the result to a positive integer.
- **Still open.** A fraction is rounded, with a warning in the box's log, because a sample count is an integer in uploads, limits and manifests. Scaling all counts would outweigh the boxes of an earlier release in the same task.
- **Tests.** `agent/test_nvflare_runner.py::test_sample_count_is_nvflares_weight` compares with NVFlare's function, and its case 0.4 is a strict xfail.
- **Cost.** None.
