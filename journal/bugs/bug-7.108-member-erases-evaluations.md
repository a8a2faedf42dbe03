# 7.108 One merged member's `evaluate` erased the others' evaluations

- **Found by:** the tester of clients, a model.
- **Symptom:** A member without `evaluation_box_count` had no held-out data, so `evaluate` raised. No member got an evaluation.
- **Cause:** The exception discarded the results of all members.
- **Fix:** The other members' results are sent. The exception is reported only if no member has a result.
- **Test:** `tests/agent/test_merged_execution.py:test_failed_evaluation_of_one_member_keeps_the_others`.
- **Cost:** The failing member's error is `evaluate.no_metric`; the exception's class is only in the trainer's log.
