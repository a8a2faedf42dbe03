# 7.291 A few changes of `config` cost a task its share (open in part)

- **Found by:** the follow-up tester of the core, a model, by simulating the fix of [7.271](bug-7.271-discarded-work-takes-share.md). No release has it.
- **Symptom:** Of 36 workloads with 2 to 4 changes in 500 s, three that kept every share before 7.271's fix gave the changed task 0.83 to 0.88. Repaying it had left every other task at least 0.93.
- **Cause:** Every abort or change after a window's first was charged, however little it discarded.
- **Fix:** They are charged only once all jobs' recent discards exceed 5% of a window on the job's boxes. Two of the three pass again.
- **Test:** `test_changes_that_discard_little_of_the_fleets_time_are_repaid` in `tests/scheduling/test_aborts.py`.
- **Cost:** Beside a task that is changed every 20 to 100 s without end, the others' worst share in 18 simulations fell from 0.972 to 0.918.
- **Open:** The third workload gives 0.886, against 0.926 before 7.271's fix. It is an expected failure. A limit of 7.5% left another task 0.893 beside endless changes. Without a limit, 7.271 returns.
- **Follow-up (a new tester, a model):** On a real cluster with 30 simulated boxes at ten times the speed, a task that was changed four times got 0.961, and the other two 1.009 and 1.011.
- **Isolation:** on [20 new seeds](../training-times.md#repeated-changes) only the changed task ever missed its share.

## Repayment by lag

The scheduling developer, a model, [replaced](../share-traces.md) the limit of 5%. All discarded time is now owed again, but raises the job's projected lag only to 20 s. The third workload rose from 0.886 to 0.933.
Beside endless changes the others' worst share fell from 0.922 to 0.916.

**Open:** 2 of 20 such workloads gave the changed task 0.84 and 0.86 before, and as much with a limit of 16 or 24 s. Seed 40 is now the expected failure.
