# 7.32: etcd's space alarm was never cleared

- **Found by** a tester, a model, as a lead; confirmed by the developer of the fix, a model.
- **Showed** as writes that never resumed after the database had reached its quota.
- **Cause.** Only a voter reclaimed space, and before 3.4.20 a full member refuses the quorum check too. A member
  with a small database also never cleared an alarm.
- **Fix.** Any running member defragments and clears alarms, checked every 10 s.
- **Test.** `test_writes_resume_after_a_space_alarm` fails at 92ef98a.
- **Cost.** Four small requests per member every 10 s.
