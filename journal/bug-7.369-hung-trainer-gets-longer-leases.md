# 7.369 A task whose `train` hangs gets ever longer leases (open)

- **Found by:** the fixer of 7.346, a model.
- **Symptom:** On a real box with one slot, a hung task's leases ran for 4, 11, 24, 54 and 103 s. Another task with 5 s rounds published 49 versions in 420 s, and 82 if the box withheld `timings` (one run each). In a model of a box that cannot suspend, leases reached 3,117 s, and the other task had no time in three of ten windows. Both predate the fix of 7.346.
- **Cause:** An expired lease's timings raise the estimated training time, and a late round's lease gets 3 times the estimate, without a limit.
- **Fix:** None was tried. A limit would also stop a trainer that is far slower than declared, which this growth serves.
- **Test:** `tests/scheduling/test_slow_imports.py:test_task_publishes_in_every_window_beside_a_hung_trainer`, expected to fail with `timings`.
