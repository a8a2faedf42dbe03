# 7.130: a change mixed the evaluations of two configs without a warning

- **Found by** the core tester, a model.
- **Symptom.** A task with `max_versions = 0` had one of three evaluations. A change of `config` from version 1, which
  promises to apply to every lease, succeeded. The task finished with the mean of one old result and two new ones.
- **Cause.** Only updates were counted as made with the previous settings.
- **Fix.** Such a task's evaluations follow the rule for updates: with `from_version` the change is a `conflict`, and
  without it the answer counts them. The check is in the API, so stored logs replay as before. Discarding the results
  was rejected, because a change would then erase the outcome of a finished task.
- **Remainder.** Changing `max_versions` from or to 0 in the same request skipped the check, as a tester read and
  `test_change_of_max_versions_does_not_skip_the_check` showed. An extension is now exempt only if version 0 needs no
  further evaluation.
- **No bug.** The check counts only the named task, but a task with `max_versions = 0` cannot be in a family.
- **Test.** `tests/api/test_evaluation_changes.py`.
- **Limit.** A task that trains is not refused for its evaluations of version N-1, or it could not be extended from
  version N with another `config`.
