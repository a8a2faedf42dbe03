# 7.180: a restore left a gateway the norms of the lost history

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A bad config made every box's steps large, and the operator restored an earlier backup while a gateway with
  `min_sum_size = 2` stayed on. Later one box's step of 1000, among steps of 0.01, had full weight in every round.
- **Cause.** The gateway kept each box's largest recent norm by task. Records of the lost history had later base versions, so
  they counted as recent until the task passed those again.
- **Fix.** The records are kept by history and task. A lease's ID names its history. Dropping only the records of later versions
  was rejected, because a held update of the lost history would remain a witness.
- **Tests.** `tests/gateway/test_pooled_verdicts.py`: `test_norms_of_a_history_that_a_restore_lost_admit_no_outlier`.
- **Cost.** After a restore or a recovery from a minority, a gateway starts from the leader's records, as after its restart.
