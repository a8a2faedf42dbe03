# 7.93 A merged member without samples in one round never publishes again

- **Found by:** the tester of the follow-up fixes, a model, at `5d9bb2f`. New with the fix of 2.2: `92ef98a` does not have it.
- **Reproduction:** Merge two tasks with `min_updates = 2` on three boxes whose trainer returns 0 samples for one member. After the split of 7.75, give every box samples of it.
- **Symptom:** The member stays at version 0. A new `config`, `min_updates = 1`, a pause, a cancellation and resuming do not help, and its status still advises a split. Without `merge_family` it finishes.
- **Cause:** `core/updates.py:_add_sum` adds a box to `contributors` even without samples of a member, and `core/jobs.py:_create_child` copies that set. Those boxes neither count toward the member's minimum nor get another lease of its version.
- **Workaround:** Pull its model and submit it as a new task.
- **Test:** a strict expected failure in `tests/core/test_follow_up_limits.py`. The bug is open.
