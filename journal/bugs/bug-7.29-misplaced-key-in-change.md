# 7.29 A change took a task key under `[config]` without a word

Fixed. Found by the tester of clients and connectors, a model.

**How it showed.** `max_versions = 5` was appended to a task file. `task update --file` printed "Changed", and the task kept no limit.

**Cause.** Only submission named this ambiguity. It cannot be refused, because a trainer may have a setting of that name.

**Fix.** A change gives the same message for each such key that it adds.

**Test.** `tests/api/test_tasks.py::test_change_warns_of_a_task_key_that_it_adds_to_the_config`, which fails without the fix.

**Cost.** None.
