# 7.190: an outlier counted toward a merged member's minimum

- **Found by** the core tester, a model.
- **Symptom.** In one round, a box sent an ordinary stale update without samples of task b, then an outlier with samples of
  b. Task b published with two counted boxes although `min_updates` was 3.
- **Cause.** The outlier took the box out of b's `empty_boxes`, and the ordinary update kept it out of `outlier_boxes`.
- **Fix.** The fix of 7.142 had meanwhile removed the cause: `review_held_sums` recomputes a box's empty members from its
  updates that are not outliers.
- **Test.** `test_update_without_samples_does_not_make_an_outlier_of_its_box_count`. On real nodes, b then waited.
