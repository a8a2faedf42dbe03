# 16.98 A task that was cancelled in its last round could not resume, and was never evaluated

- **Found by:** the tester of clients' records, a model, in a random run on real processes.
- **Symptom:** The last round was published after `cancel`. `resume` was refused, `is_evaluating` stayed true, and `best` stayed at the untrained version 0.
- **Cause:** `resume` refused every task that has its last version, but only a running or finished task is evaluated.
- **Fix:** From cluster version 5, a cancelled task with evaluators resumes at its last version, whichever of `max_versions`, early stopping and the privacy budget set that. It becomes finished at once.
- **Test:** `core/test_evaluation_record.py::test_task_that_was_cancelled_in_its_last_round_resumes_for_its_evaluations`.
- **Cost:** None.
