# 2.14 A pooled evaluation counted as one box's

- **Found by:** the sites tester, a model.
- **Symptom:** With `min_sum_size`, a task that only evaluates reported 202.0 for 277.75 and never finished.
- **Cause:** The gateway reported k evaluations under one lease. It also cut a mean at every k-th result, so a remainder could never leave.
- **Fix:** The state records each site's pool (`core/evaluation_pools.py`). The leader marks it due when no further box is expected, and the gateway reports every box with the pooled values. A pool that stays unanswered is repeated for a task that only evaluates, and reported for others. Naming the k leases in the old report was rejected: five boxes with k = 2 would still never finish.
- **Test:** `tests/core/test_min_sum_size.py`.
- **Cost:** Evaluations appear only after the site's last lease of the version. Each box's evaluation sample count leaves the site. A pool waits at most 600 s for a box without a lease, unless a task that only evaluates knows the box and needs it to finish. That task shows no result of the site until the box returns or `evaluation_box_count` is lowered.
- **Without the fix:** 24 cases fail if a pool reports one lease, and 6 if it does not wait for a remainder.
- **No fix is possible for a box that first connects after that.** Until it does, the run equals one in which it never comes, and there the result of the others must be shown at some time. Once their mean has left, a mean with one more box reveals that box. `test_late_box_completes_an_evaluation` has the case as a strict xfail.
