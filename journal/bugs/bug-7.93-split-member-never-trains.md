# 7.93 A merged member without samples in one round never publishes again

- **Found by:** the tester of the follow-up fixes, a model, at `5d9bb2f`. New with the fix of 2.2: `92ef98a` does not have it.
- **Reproduction:** Merge two tasks with `min_updates = 2` on three boxes whose trainer returns 0 samples for one member. After the split of 7.75, give every box samples of it.
- **Symptom:** The member stays at version 0. A new `config`, `min_updates = 1`, a pause, a cancellation and resuming do not help, and its status still advises a split. Without `merge_family` it finishes.
- **Cause:** `core/updates/commit.py:_add_sum` adds a box to `contributors` even without samples of a member, and `core/jobs/composition.py:_create_child` copies that set. Those boxes neither count toward the member's minimum nor get another lease of its version.
- **Fix:** An update without samples of a member is not acknowledged while that would leave the member too few boxes: see [7.142](bug-7.142-second-update-after-split.md). A job in which every member lacks its minimum stalled in the same way, and is now split too.
- **Tests:** `tests/core/test_members.py::test_box_without_samples_of_a_member_can_train_it_after_the_split` and the two after it, which failed before the fix. With three real agents, the member stayed at version 0 before, and reaches version 2 now.
- **Failed attempt:** A second lease of the same version for such boxes, which caused 7.142.
