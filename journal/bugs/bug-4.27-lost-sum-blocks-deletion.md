# 4.27: a task with a lost sum showed no error and could not be deleted

- **Found by** the recovery tester, a model.
- **Symptom.** After a forced recovery lost every copy of a sum, its task published nothing, named no cause,
  and refused `delete`.
- **Cause.** Deletion waited for the sealed round, and the status looked only at the time of the wait.
- **Fix.** Deletion discards the round (see 4.5). `stall` names the loss as soon as the job's model, its
  optimizer state or a sum of either round has no copy.
- **Tests.** In `tests/core/test_lease_states.py`: `test_task_with_a_lost_sum_says_so_and_can_be_deleted`.
- **Cost.** None. The task still does not continue by itself: that would drop acknowledged updates that a
  returning disk may hold.
