# 12.1 A sum that had left was trained again without one box

- **Found by:** the arithmetic tester, a model.
- **Symptom:** With `min_sum_size = 2`, the cluster received the sums of boxes {0, 1, 2} and {0, 1} for one version, and their difference was box 2's update. A refusal, a change of the task and a gateway's crash each caused it.
- **Cause:** The gateway kept a lease in one sum, but the cluster gives a box a new lease of the same version.
- **Fix:** Each box and the gateway record a sum's members durably before it leaves, and only the same boxes with the same weights may repeat it. See [the design](../sum-confirmation.md).
- **Test:** `tests/deterministic/test_gateway_seeds.py::test_no_sums_overlap_and_tasks_continue_after_faults_that_follow_a_sum`, whose check fails on the earlier code. Also `tests/gateway/test_repeated_sums.py` and `test_pooled_recovery.py`.
- **Cost:** A round trip in the site and two durable writes before each sum, and a request every 2 s for each held update. An update whose agent is down misses its sum. If a lost sum's box stays away, its partners cannot count in that version. Earlier agents are protected only by one gateway's disk.
