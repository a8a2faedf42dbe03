# K5: An honest box was an outlier in every round

- **Found by** the independent checker, a model.
- **Symptom.** Three inputs missed the sample-weighted mean: steps of 0.02, 0.03 and 90 with 20, 30 and 90,000 samples;
  two boxes of ten at 50 times; and one sample at 900 times beside 99 boxes.
- **Cause.** The limit grew only 25-fold with the samples, skipped the second box of a pair, and ignored how little a small weight moves the mean.
- **Fix.** `core/magnitudes.py` has a limit for each: a norm in proportion to the samples, a norm that another box shares,
  and a weighted term no larger than the others' together. Each is capped, so that a box that diverges stays an outlier.
  The first also needs the box's own history and its integer changes to agree.
- **Tests.** `test_uneven_updates_keep_their_weights_in_every_round` has those inputs, and the six cases without a bound that
  `40ea085` removed. `test_each_update_of_a_sum_gets_its_own_verdict` has a diverging box for each limit.
- **Cost.** In a round of over 100 boxes, or as one of a pair, a box may have 100 times the reference instead of 30.
- **Limit.** A rule sees only reports, and an honest box can send those of any faulty one. So every rule that stops some
  divergence discounts some honest input, here a pair beyond 100 times or a box beyond 20,000 times. `max_update_norm` admits them.
- **Expected failure.** `core/test_outliers.py::test_honest_pair_beyond_the_default_limits_keeps_its_weight`.
