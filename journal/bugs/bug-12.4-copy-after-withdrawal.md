# 12.4: A downloading lease copied a withdrawn task's local tensors

- **Found by** the clients tester, a model.
- **Symptom.** The successor published from values that the site had withdrawn, or whose trainer its policy had removed.
- **Cause.** A withdrawal revoked only the withdrawn task's own leases. The agent checked the policy that the lease started with, and kept the copy for good.
- **Fix.** A withdrawal revokes every lease that has that task among its sources, from cluster version 5. The agent checks the present policy before the trainer runs, and again before the upload.
  A copy stays only with a receipt, so a box that is cut off keeps none.
- **Tests.** `core/test_queued_leases.py::test_withdrawal_revokes_a_lease_that_may_copy_that_tasks_local_tensors`, which failed before, and two in `agent/test_local_tensor_files.py`.
- **Cost.** A task that only evaluates reads its source's latest values in each lease.
