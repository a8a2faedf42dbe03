# 11.16: Values far from 0 had a deviation of 0

- **Found by** the reports tester, a model.
- **Symptom.** Unix times within a minute had a deviation of 0 instead of 17.3. A float32 0.7 fell below the edge 0.7.
- **Cause.** A sum of squares in float64 loses a spread under 10⁻⁷ of the mean. Values and edges were compared in float64.
- **Fix.** `compute_moments` bounds its rounding error, and returns NaN with a warning that names the remedy. An edge is rounded to the values' dtype, also in `count_scores`.
- **Tests.** `test_metrics.py::test_deviation_is_right_or_nan_with_a_warning` and `test_value_on_an_edge_is_in_the_bin_above_it`, which failed before.
- **Cost.** A constant that is no small integer, and is over about 8,000, has a deviation of NaN too: its sums equal those of a small spread.
- **Rejected on paper.** Centred sums do not add across boxes, and more digits would change a shape that sites have approved. A refusal on the box would fail a study whose pooled spread is large.
