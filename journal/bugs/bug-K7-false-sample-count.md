# K7: A false sample count dominates a version (partly open)

- **Found by** the developers, models, who documented it as a limit.
- **Symptom.** A box that reports 1e7 samples instead of 10 decides the version, and gets a higher norm limit.
- **Cause.** A count of up to 1e8 was compared with nothing.
- **Fix.** A count of over 1,000 times both the box's previous one and every witness's is an outlier. If the next update
  repeats it, it is accepted: otherwise a hospital that imports an archive would lose its weight for good.
- **Tests.** The `count` cases of `test_history_does_not_admit_a_box_that_becomes_faulty`; `test_sample_counts_may_grow`.
- **Cost.** Such a hospital loses one update's weight. Only the 16 boxes in `Job.magnitudes` have a previous count.

## Why the rest has no fix

Take an honest box with 5e7 samples beside boxes with 1 and 2. Its version must be the weighted mean, which
`test_unequal_hospitals_get_the_weighted_mean` requires. Now take a box with 10 samples that reports 5e7 and the same delta at the
same time. The data never leaves a box, so the cluster receives the same bytes in both runs, and publishes the same
version. Training time does not help, because a trainer may take a fixed number of steps. The same holds for a norm in
proportion to the count, which K5 requires to be accepted: the limit that a false count buys rose from 750 to 20,000 times the
reference. Only outside knowledge, `max_sample_count`, separates the runs.
`test_sample_count_that_is_always_false_is_an_outlier` is a strict xfail.

A second attempt looked for a signal that differs between the two runs, and found none.

- The box's history, and its counts in other tasks, are equal in both, because the count is always false.
- The agent cannot count the samples: only the trainer reads the dataset, whose path may lead to a database or a stream.
- A cap on one box's part of the weight changes the honest mean. The xfail's counts, 1, 2 and 5e7, are exactly a case of
  the honest test.
