# 7.351 A revoked box's held evaluation could enter a mean

- **Found by:** the follow-up tester of [7.339](bug-7.339-revoked-box-evaluation-counts.md), a model, twice with real nodes, a real gateway with `min_sum_size = 2`, and scripted boxes.
- **Symptom:** A box sent a loss of 100, and was revoked and readmitted. Its next lease of that version sent no evaluation, and two other boxes sent 1 and 3. The version had 34.67 from three boxes. Without the readmission it had 2 from two, and a new evaluation correctly replaced the cancelled one.
- **Cause:** The gateway keeps the cancelled evaluation, and a due pool names boxes, not leases.
- **Earlier gateways:** The last release's gateway forms its means without the leader, so the version had 50.5 even without a readmission. The leader cannot see who is in such a mean. `tests/core/test_earlier_gateway_means.py` has the expected failure.
- **Fix:** A revocation records its leases in the version, because an empty pool is deleted. `DueEvaluations` names them, and the gateway omits their evaluations before it checks `min_sum_size`. Pools exist only in format 3.
- **Rejected by reasoning:** Refusing such a mean at the leader. The other boxes would evaluate again, and the two means would reveal the revoked box.
- **Tests:** The last two in `tests/core/test_revocations.py`. The first was an expected failure.
- **Cost:** One lease ID for each such revocation, until its version is final.
- **Follow-up:** A new tester, a model, reran the real case. The version had 2 from two boxes, also with two gateway workers, and 3 from three with a new evaluation. A publication before the mean still broke it: [7.372](bug-7.372-publication-forgets-cancelled-evaluations.md).
