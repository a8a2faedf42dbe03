# 7.183 One merged member's failed training stopped its family

- **Found by:** a tester, a model, as a lead. Repeated with four real agents.
- **Symptom:** `train` raised for one member, and no member published. `train_merged` failed every lease if a member without samples had a NaN head.
- **Cause:** any member's exception or invalid tensors failed the whole lease.
- **Fix:** a member whose `train` fails or returns an invalid result has no samples in that update, so it leaves the job like any member without samples. The release reports `train.` and the type, and the process is still replaced. The head of a member without samples is not read. A worker of an earlier release cannot omit a member, so there the lease still fails.
- **Limit:** an exception in `train_merged`, a crash and a hang name no member, and fail the lease for all until `lomara task split`. Splitting such a job automatically was rejected: an error in the shared code would end the merging for good.
- **Regression:** a single failure could split the family: [7.211](bug-7.211-one-exception-splits-family.md).
- **Cost:** the agent checks each member's tensors once more.
- **Tests:** `tests/agent/test_merged_execution.py::test_failed_training_of_one_member_keeps_the_others` and `test_train_merged_may_return_any_head_for_a_member_without_samples`, which failed before.
