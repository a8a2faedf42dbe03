# 7.250 The verifier reported float32 rounding in a large model as a wrong version

- **Found by:** a tester, a model, as one mismatch of 6e-6 in the check of [7.197](bug-7.197-verifier-believes-published-outliers.md). A reviewer, a model, reproduced it.
- **Symptom:** On a real cluster whose fleet sent one step with values near 300 and then small ones, 29 of 40 honest versions were reported as wrong. The shipped workloads have no such values.
- **Cause:** A stored model's rounding grows with its values, but the tolerance for it was a constant. The tolerance for a sum was relative to each projection, which can be near zero for large updates.
- **Fix:** The constant becomes 1e-6 of a derived norm where that is more: the norm of the sum of the earlier versions' sketches, plus the updates' mean sketch norm. Up to a norm of 4 the check is unchanged. The same two histories now have no mismatch.
- **Not affected:** A gateway's sum has a worker's precision, and one of the runs had gateways. Simulated models and updates are float32, so no recorded sketch has 16-bit rounding.
- **Tests:** `tests/verification/test_sketch_tolerance.py`, of which three cases failed first. Two others show that an omitted small update is still reported.
- **Cost:** An error below 1e-6 of that norm passes. A history has no sketch of version 0, whose values must still be small.
- **Follow-up (a new tester, a model):** Planted an omitted, a doubled and a 10% overweighted update in simulated models with values near 1e2 and 1e6, with 40 seeds each. Of 3 updates at 1e-3 of the model's size all were reported, and of 50 at 1e-2. An error of 2e-6 of the values was reported for 32 seeds, and one of 3e-7 for one. No correct version was reported.
