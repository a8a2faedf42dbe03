# 7.351 A revoked box's held evaluation can enter a mean (open)

- **Found by:** the follow-up tester of [7.339](bug-7.339-revoked-box-evaluation-counts.md), a model, twice with real nodes, a real gateway with `min_sum_size = 2`, and scripted boxes.
- **Symptom:** A box sent a loss of 100, and was revoked and readmitted. Its next lease of that version sent no evaluation, and two other boxes sent 1 and 3. The version had 34.67 from three boxes. Without the readmission it had 2 from two, and a new evaluation correctly replaced the cancelled one.
- **Cause:** The gateway keeps the cancelled evaluation, and a due pool names boxes, not leases.
- **Earlier gateways:** The last release's gateway forms its means without the leader, so the version had 50.5 even without a readmission. The leader cannot see who is in such a mean. This has no test.
- **Fix:** None was attempted. The replicated pool and `DueEvaluations` would need the cancelled lease IDs.
- **Test:** `test_mean_omits_the_cancelled_evaluation_of_a_readmitted_box` in `tests/core/test_revocations.py`, an expected failure.
