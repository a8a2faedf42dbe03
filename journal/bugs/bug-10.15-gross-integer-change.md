# 10.15: One box added 10⁹ to a constant integer table

- **Found by** the sites tester, a model.
- **Symptom.** With one faulty box of five, version 1 had a table of 200,000,000, with or without `min_sum_size`.
- **Cause.** When the limits moved into the ticket, integers kept only the bound of 2³².
- **Fix.** The ticket limits an integer's change to 500,000 for each sample, and counts at least 100 samples. Uploads in every encoding, gateways' sums and `lomara try` check it before
  any receipt, and nothing is clipped. A `max_norm_ratio` above 400 raises it.
- **Tests.** `gateway/test_update_limits.py::test_gross_change_of_an_integer_table_is_rejected`. It replaces the script, whose task needs all five boxes and so now rightly publishes nothing.
  Also `core/test_limits.py::test_ticket_limits_an_integers_change_by_the_sample_count` and `aggregation/test_updates.py::test_integer_delta_is_bounded_by_its_ticket`.
- **Cost.** A model with a random generator's 32-bit key needs a higher `max_norm_ratio`.
- **Limit.** A box with 2,000 samples may still add 10⁹, as a count of its pixels would. [K24](bug-K24-integer-corruption.md) shows why no rule separates the two.
- **Rejected on paper.** A median of the boxes' changes is 0 for a table that only one hospital rightly changes, so it needs the same floor. A multiple of the tensor's own
  values could be raised by one box, as in [12.7](bug-12.7-one-box-raises-norm-limit.md).
