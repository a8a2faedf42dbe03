# 7.364 A split drops the boxes' rounding residuals (open)

- **Found by:** a model, from reading. A follow-up tester, a model, showed it on real processes.
- **Symptom:** A box added 0.4 of an `int8` level in each of two versions. The total was 1 level in a merged job, and 0 with a split between the versions (2 of 2 runs). Each box loses one update's rounding error.
- **Cause:** A residual's file is named after the job's members.
- **Not fixed:** No fix was built. Each group would have to take its part of the file exactly once, also if the merged update's receipt is late.
- **Test:** `test_next_update_of_a_merged_task_carries_its_residual` in `tests/agent/test_late_answers.py`, whose second case is an expected failure.
