# 7.249 One outlier excused updates that cannot be in its sum

- **Found by:** a reviewer, a model, from another model's lead. No release has it.
- **Symptom:** `lomara verify` passed a stranded round whose ordinary updates were listed as outliers, if one listed update was a true outlier. A version could likewise discount another site's update by a true outlier's fraction. It also reported an honest partner of an outlier that the pending list omits, because that box has another update that counts.
- **Cause:** The checks of [7.98](bug-7.98-verifier-counts-pending-outliers.md) and [7.197](bug-7.197-verifier-believes-published-outliers.md) did not derive which updates can share a sum.
- **Fix:** An outlier excuses only updates with its site, tasks and base versions. It may be unlisted if its box has another pending update. If every other box has an outlier, the last one is believed, because the cluster then compares it with the model.
- **Still trusted:** That such updates were in one indivisible sum. A history has neither sums nor `min_sum_size`.
- **Tests:** `tests/verification/test_outlier_claims.py`, of which nine cases failed first. Two runs on a real cluster, one with gateways and `min_sum_size = 2`, had 40 published and 10 pending outliers, and no claim was refuted.
- **Cost:** None.
- **Follow-up (a new tester, a model):** Read the change and its tests, and found no error.
- **Real follow-up (a new tester, a model):** `lomara verify` passed two real versions with an outlier, and refused both with another site's update discounted too. No pooled outlier occurred.
