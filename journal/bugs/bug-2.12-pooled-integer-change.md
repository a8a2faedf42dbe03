# 2.12: With `min_sum_size`, one box corrupted a constant table

- **Found by** the sites tester, a model.
- **Symptom.** One of five boxes added 1e9 to a table, and nothing was clipped.
- **Cause.** `pool_updates` gave every member the largest change, so the faulty box seemed to have witnesses.
- **Fix.** Changes are pooled in tiers that a 1,000-fold gap separates, so the leader learns how many boxes corroborate
  one. The values go to the members in order of weight, which hides their owners. By the rearrangement inequality the
  node's bound on the sum still holds. A member with most of the weight keeps its own tier, because its limit differs.
- **Tests.** `gateway/test_equivalence.py`.
- **Cost.** One value for each tier leaves the site, and the tier of a box with most of a sum's weight. Gateways need the upgrade.
  A nonzero limit grows with the weight of the member that gets the value, so among unequal boxes it can be higher than without a gateway.
- **Rejected on paper.** A pooled sum as one witness would clip a change that all of a site's boxes make, and would not
  protect a task with one site. Each member's own value would undo the pooling.
