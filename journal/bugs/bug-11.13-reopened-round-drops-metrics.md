# 11.13: a reopened round dropped its training metrics

- **Found by** the cells tester, a model.
- **Symptom.** After `cell move`, a version's loss was 621, and the mean over its updates was 353.
- **Cause.** A moved box is counted in two cells, so the root sealed too early and reopened the round. The rebuilt round had the sums, but none of the running means.
- **First fix.** Each cell added up the means of its own updates, and the root kept a copy from before the first part. A round that lost a sum in a recovery still dropped the means of its other sums.
- **Fix.** Each sum has the means of its updates, compaction adds them, and a reopened round adds those of the sums that it keeps. The root's copy is gone.
- **Tests.** `cells/test_rounds.py::test_reopened_round_has_the_metrics_of_each_update_once` and the three tests after it.
- **Cost.** About 135 bytes for each uncompacted sum with two scalars. On a busy core, committing a sum of one update takes 70 to 73 µs instead of 35 to 46, and a sum of 16 is within the noise. It waits for cluster version 5.
- **A failure.** As a field of `Sum`, the means changed the bytes of a cell's messages at version 4, so they are in a map of the round.
- **Not built.** Keeping each update's scalars, and adding them only at a compaction or the seal, would add each once. It puts a whole round's additions into one command.
