# K24: One or two boxes corrupt an integer tensor (partly open)

- **Found by** the developers, models, who documented it as a limit.
- **Symptom.** An integer could change by 2³² in a round of fewer than 3 boxes, or when two boxes failed together. A
  clipped counter still advanced 1,000 times too far.
- **Cause.** The rule saw one round, and compared only its two largest changes.
- **Fix.** A change far beyond those of earlier rounds makes its round wait for two other boxes. Earlier rounds decide between two
  boxes. Outliers, and a minority beyond 1e6 times the majority, are no witnesses. A mean that needs clipping is
  clipped to the largest accepted change.
- **Tests.** `core/test_bounds.py`; `test_round_of_one_waits_for_witnesses_of_an_integer_jump` and
  `test_earlier_rounds_decide_between_the_integers_of_two_boxes`.
- **Cost.** Such a round waits for at most `(max_staleness + 1) * round_seconds`.
- **Failed attempt.** The first form raised at the seal on a change above 2³², which a gateway can declare.
  `test_extreme_reports_seal_no_thin_round` found that.

## Second attempt

- **Fixed.** One box's change was clipped even in a table that other boxes had changed before. An update now reports hashes
  of its changed tables' names. A table that two accepted boxes changed in one round is limited like a counter from then on.
  `test_one_box_may_change_a_table_that_several_have_changed_before` failed first. Two boxes that corrupt a constant table
  together therefore remove its protection against later small changes.
- **Rejected.** Taking a table that starts at zero for a trained one would pass both xfails. It is another guess: it exposes a
  constant table of zeros, and clips a pretrained histogram.

## Why the rest has no fix

A model does not say which integers are constant. Let three equal boxes change a table by 0, 0 and 30. If it counts
a class that only the third hospital has, the right mean is 10. If it holds indices and that box is faulty, it is 0. The uploads
are the same bytes, so any rule is wrong in one of the two runs. That also holds for two boxes of five, for a task's only
box, and for a table that one box changes while all change another. The rule takes the change for a fault only if no other box changes any table
comparably. Comparing each tensor apart would protect a constant table beside a trained one, but clip a table for each hospital, which passes now.

The strict xfails are `test_correct_change_of_a_table_by_one_box_enters_the_mean` and
`test_constant_table_is_protected_while_training_changes_another`.
