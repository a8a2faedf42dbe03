# 7.210 A split forgot which boxes had no evaluation

- **Found by:** a tester of the clients' fixes, a model.
- **Symptom:** In the state machine, a box without held-out samples again was a version's only evaluator after a split. It was not run on real processes.
- **Cause:** The new jobs did not inherit `failed_evaluators` (7.188).
- **Fix:** They copy it.
- **Test:** `tests/core/test_doubtful_evaluators.py:test_box_without_a_result_keeps_its_replacement_after_a_split`.
- **Follow-up tester, a model:** With real agents, one without held-out samples, both groups had an evaluation of each version from the split on, except the latest, which was read at once.
