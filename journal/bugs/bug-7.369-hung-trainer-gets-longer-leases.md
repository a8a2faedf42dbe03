# 7.369 A task whose `train` hangs gets ever longer leases

- **Found by:** the fixer of 7.346, a model.
- **Symptom:** On a real box with one slot, a hung task's leases ran for 4, 11, 24, 54 and 103 s. Another task with 5 s rounds published 49 versions in 420 s, and 82 if the box withheld `timings` (one run each). In a model of a box that cannot suspend, leases reached 3,117 s, and the other task had no time in three of ten windows. Both predate the fix of 7.346.
- **Cause:** An expired lease's timings raise the estimated training time, and a late round's lease gets 3 times the estimate, without a limit.
- **In the release:** On a real cluster of 92ef98a whose box cannot suspend, the leases ran for 4, 12, 31, 70, 152 and 317 s, and the other task published 23 versions in 12 minutes of 5 s rounds. On the present code, with a box that can suspend, it published 86, and at least one in every minute (one run each).
- **Failed attempt:** A limit of 300 s, or the task's time limit if greater, let the other task publish in all of eight windows in the model. But a trainer that declares 1 s and needs 400 s then published no version in 4,800 s instead of 11 (with `slow_import` disabled in both). Boxes report no progress, so the scheduler cannot tell it from a hung one.
- **Test:** `tests/scheduling/test_slow_imports.py:test_task_publishes_in_every_window_beside_a_hung_trainer`, expected to fail with `timings`.

## Later

Fixed by [the rule for overrun leases](../training-times.md).
