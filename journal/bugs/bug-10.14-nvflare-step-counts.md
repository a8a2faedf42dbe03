# 10.14: Some NVFlare step counts got other weights than in NVFlare

- **Found by** the reviewer of the limits, a model.
- **Symptom.** Counts of 0, 0.4 and `None` failed the lease, and 10.4 weighed 10. NVFlare 2.9 weighs them 1, 0.4, 1 and 10.4.
- **Cause.** The connector called `round` on whatever the script sent, because a sample count was an integer everywhere.
- **Fix.** The connector follows FedAvg's `_get_num_steps_weight`, and returns a `Fraction` if the weight has one. With a grant's `accepts_fractional_counts`, at cluster version 5, the existing count fields of an upload, a sum's member and an evaluation may be floats.
  The state's weights were floats already, so a worker stores the exact weight beside the count rounded up. Only `compute_undiscounted_weight` assumed an integer.
- **An older cluster** cannot carry it. The agent fails the lease with `fractional_sample_count`, a worker refuses a float, and the leader refuses a gateway's.
- **Rejected.** A separate weight field would be needed for each merged member, in five messages and two files. Scaling all counts would outweigh the boxes of an earlier release. Accepting a `float` in `TrainResult` would hide a trainer's mistaken division.
- **Tests.** `agent/test_nvflare_runner.py::test_sample_count_is_nvflares_weight`, whose case 0.4 was a strict xfail, and `agent/test_fractional_counts.py`. Half of the counts in `tests/differential` now have a fraction, so every pair of features is compared with the reference.
- **Real run.** Two NVFlare scripts with the counts 0.004 and 0.012 gave a `quantized` task the weighted mean of their models and losses.
- **Cost.** One byte in each ticket. A script with fractions fails on an upgraded agent until the cluster has version 5. An agent, or a trainer's interpreter, of 0.5.0 still rounds. Counts under 1 all get the norm limit of a count of 1.
