# 7.203 A task file's weight of 1 was reported as applied

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** After a file's `weight` went from 3 to 1, `task update --file` answered "the task already has this spec". The weight stayed 3.
- **Cause:** A spec cannot tell 1 from an omitted weight, which must not undo `lomara weight task`.
- **Fix:** The answer says that the weight stays, and which command changes it. A refusal, as for any other weight, would break every update by file after that command.
- **Test:** `tests/cli/test_daily_use.py:test_task_file_reports_the_weight_that_stays`.
- **Seen failing:** With the fix reverted, the test fails with "the task already has this spec". A real cluster gives the new answer.
