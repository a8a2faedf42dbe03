# 7.197 The verifier believed a published version's outliers

- **Found by:** a tester, a model, from reading.
- **Symptom:** `lomara verify` passed a version that gave an ordinary acknowledged update no weight, or gave an outlier its full weight outside the divisor, if the version listed that update under `outliers`.
- **Cause:** The check of the weights skipped every listed lease.
- **Fix:** A listed lease may keep at most 1% of its weight. Leases with the same fraction are taken for one sum, which needs an update with 3 times the median sketch norm of the version's other boxes, or 100 times their sample count.
- **Tests:** The two "false outlier" cases and "outlier at full weight" in `tests/verification/test_derived_values.py`, which failed first. `test_recorded_outlier_may_have_a_negligible_weight` had called the smaller of two similar updates an outlier, and now has true ones.
- **Limits:** A history without sketches is believed. Four projections only estimate a norm, so the factors are a tenth of the cluster's.
- **Real processes:** The simulated fleet sent enlarged updates and sample counts to a real cluster, with a merge family. No outlier claim was refuted, of 60 without gateways and 25 with `min_sum_size = 2`. That run had one sketch mismatch of 6e-6, after steps of norm 100: see [7.250](bug-7.250-sketch-tolerance.md).
