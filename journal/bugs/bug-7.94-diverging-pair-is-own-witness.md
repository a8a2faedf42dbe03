# 7.94 With `min_sum_size = 2`, a gradually diverging box is never an outlier

- **Found by:** the tester of the follow-up fixes, a model, at `5d9bb2f`. A remainder of 7.71: `92ef98a` does not have it.
- **Reproduction:** Five boxes add 0.001 to each of 64 weights of 1, with `min_updates = 3` and `max_staleness = 0`. Two are behind a gateway with `min_sum_size = 2`, and the step of one of them grows sevenfold with each version.
- **Symptom:** Version 8 has weights of 193.17, and no update is marked, although one is over 100,000 times the others. Without `min_sum_size` they are 1.087, and the box is an outlier from version 5.
- **Cause:** The leader recorded the pooled norm for both boxes, and derived the gateway's limit from it, so each version raised the next limit 7.5 to 15 times. At the leader, each of the two was the other's witness. The gateway had a second, approximate copy of the outlier rules.
- **Fix:** `gateway/verdicts.py` runs the leader's own `MagnitudeComparison`. The leader sends its records, and the gateway replaces those of its own boxes with the true norms that it remembers. A doubtful update waits for witnesses until its round is due.
- **Failed attempts:** Withholding every outlier stalls a jump in the learning rate, because each site hides the witnesses that the others need. Outliers therefore leave in a sum of their own, or with their partners once several sites have blocked an overdue round for 10 s. Accepting a doubtful update at once if its box was accepted before admitted a diverging box one version too long.
- **Test:** `tests/gateway/test_pooled_verdicts.py` runs the same seeded boxes with and without gateways. With real agents and a real gateway, version 8 has weights of 1.087.
- **Cost:** A site with a doubtful update gets its receipts near the end of the round. Its gateway receives up to 16 anonymous records for each task, and a change of them alone is sent at most twice a second. The true norms are in memory, so after a restart the leader's means stand in for the boxes that have no held update. 2.10 has the remaining limits.
