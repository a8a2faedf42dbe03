# 11.15: `lomara.metrics` counted masked values and `NaT`

- **Found by** the reports tester, a model.
- **Symptom.** A mean of -197 instead of 70, and durations in the wrong bins.
- **Cause.** Every input became float64 by `astype`, which drops a mask, turns `NaT` into -2⁶³ and ignores units.
- **Fix.** Masked elements become NaN, also in an array that `evaluate` returns, which is then refused. A histogram compares times as times. Other functions refuse times and complex numbers by name.
- **Tests.** `test_metrics.py::test_masked_values_are_omitted_like_nan` and `test_histogram_compares_times_by_their_units_and_omits_nat`, which failed before.
- **Cost.** A trainer that passed durations with plain numbers as edges must divide by a unit.
