# 7.240 An overdue synchronous round ignored a contributor's min_boxes

- **Found by:** a tester, a model, from another model's lead. `92ef98a` has it too.
- **Reproduction:** three real agents, one with `min_boxes = 3`, and a task with `min_updates = 3` and `max_staleness = 0`. Lower `min_updates` to 2 after two updates, and let the third lease fail near the round's end.
- **Symptom:** the third box got no further lease, and the task stalled. Without the change it published.
- **Cause:** as in 7.233. `JobState.count_missing_updates` omitted the round's `min_box_count`, which the seal requires.
- **Fix:** it applies to the job's minimum and to each member's.
- **Tests:** the first two in `tests/scheduling/test_overdue_rounds.py`, which failed before. The real run now finishes.
- **Follow-up tester, a model:** With real agents, lowering `min_updates` below one box's `min_boxes` published nothing, until a third box connected after the round's end.
