# 12.7: One box raised its own limit exponentially

- **Found by** the blobs tester, a model.
- **Symptom.** One box of five got a receipt for 10⁸ times the median norm.
- **Cause.** The limit was at least half of the model's norm, and that box grew the model.
- **Fix.** The norm behind that floor grows by at most the median norm in each version, which is what the majority's own steps can add. It waits for cluster version 5.
- **Tests.** `core/test_limits.py::test_one_box_cannot_raise_its_limit_by_growing_the_model`, which failed before, and `test_limit_follows_a_model_that_the_majority_has_grown`.
- **Cost.** The floor lags behind a model that momentum grows faster than the median step, or that grows before a majority has reported.
- **Rejected on paper.** A floor from version 0 alone is 0 for a model of zeros, so it would reject an ordinary step after convergence. A cap at the highest median so far
  would let one box climb back to the first rounds' limit.
