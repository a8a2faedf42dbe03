# 7.364 A split drops the boxes' rounding residuals

- **Found by:** a model, from reading. A follow-up tester, a model, showed it on real processes.
- **Symptom:** A box added 0.4 of an `int8` level in each of two versions. The total was 1 level in a merged job, and 0 with a split between the versions (2 of 2 runs). Each box loses one update's rounding error.
- **Cause:** A residual's file is named after the job's members.
- **Fix:** The agent stores a merged job's key beside its residual. A group without a residual of its own gets the trunk and its own heads from that of the smallest job that had all its members. The group's first receipt creates its own file, which ends the inheritance. Its lease first waits for the merged update's answer. Groups also inherit `discounted_boxes`, so none carries the residual after an outlier or an invalid update.
- **Cost:** One small durable write per merged lease with a lossy encoding. A group's first lease reads the merged residual into the agent's memory.
- **Limits:** A residual that an earlier release stored has no key, so it is inherited only once the upgraded agent has trained the merged job. As without a split, a restarted agent does not wait for the answers to its earlier process's updates.
- **Tests:** `tests/agent/test_split_residuals.py`, and `test_next_update_of_a_merged_task_carries_its_residual` in `tests/agent/test_late_answers.py`.
- **Follow-up:** Another tester, a model, found no bug on real processes (one run of each case). With one box, every version's trunk and head stayed within 0.51 `int8` levels of the exact sum through nested splits, a member's pause, a name's reuse, a failover and a paused box's restart. With the agent of `92ef98a`, the error reached 1 level. A group did not carry an outlier's residual, and published after `max_update_norm` fell below its inherited residual. One receipt deleted all residuals and keys that were dated 8 days back. Gateways and sandboxed trainers were not tested.
