# 5.3 A corrected train_seconds was ignored

- **Found by:** the tasks tester, a model.
- **How it showed:** a task whose `train_seconds` was corrected from 120 to 2 got 0.2, alone on 150 boxes.
- **Cause:** a changed spec replaces the scheduler's job as a split does, and so inherited the old training time.
- **Fix:** a new `train_seconds` replaces the estimate, and the slowdowns of the boxes that offer the job, since those were measured against it.
- **Test:** `tests/scheduling/test_recovery.py`: `test_corrected_train_seconds_replaces_the_estimates`. It failed first, and the script now passes.
- **Cost:** each of those boxes is measured again by its next lease.
