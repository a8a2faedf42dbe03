# 5.8 A new task inherited the backoffs of a deleted one

- **Found by:** the replay tester, a model.
- **How it showed:** another tenant's task of a deleted task's name waited for that task's backoff.
- **Cause:** `BoxState.failures` is keyed by job name, and nothing removed its entries.
- **Fix:** they are removed when the job is deleted, split or changed. A failure is recorded only for the job that holds the lease.
- **Test:** `tests/scheduling/test_recovery.py`: `test_backoffs_end_when_their_task_is_changed_or_deleted`. It failed first, and the script now passes.
- **Cost:** one pass over the boxes for each change of a task.
