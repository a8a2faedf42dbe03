# 7.25: `update_task` with a whole spec did nothing during an aggregation

- **Found by** the core tester, a model.
- **Symptom.** A revert answered "the task already has this spec", and the pending change stayed. The agents tester
  found it too, as 7.28.
- **Cause.** `compare_specs` took the version after the latest as the open one, also while a round was sealed.
- **Fix.** It and `Client.update_task` add the sealed round.
- **Tests.** `core/test_atomic_commands.py::test_task_file_reverts_a_change_that_waits_for_an_aggregation`.
- **Cost.** None.
- **Without the fix.** The test gets an empty patch from `compare_specs`. It passed without the change to
  `Client.update_task`, so it now checks that answer's version too, and gets 1 for 2.
