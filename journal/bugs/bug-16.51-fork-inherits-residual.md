# 16.51 A fork of a FedAvg task's latest version inherits its residual

Found by the rounds tester, a model, whose checker recomputed every version of random tasks from the boxes' updates. Release 0.5.0 has it.

- **Symptom.** A FedAvgM fork of a `quantized` FedAvg task got only zero updates, yet its version 1 differed from its version 0 by up to 0.017. A fork of the previous version did not change.
  The documents say that such a fork starts without the residual. The difference is at most 0.75 of the parent's step, toward the parent's exact model.
- **Cause.** A latest version without an optimizer state of its own was taken for one that an earlier release had published, so the fork got the job's state. A FedAvg version never keeps one.
- **Fix.** From cluster version 5, only a parent with moments passes on its job's state.
- **Test.** `test_fork_of_a_fedavg_version_has_no_residual_even_if_it_is_the_latest` in `core/test_forks.py`.
- **Cost.** None.
