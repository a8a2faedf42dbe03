# 11.13: a reopened round dropped its training metrics

- **Found by** the cells tester, a model.
- **Symptom.** After `cell move`, a version's loss was 621, and the mean over its updates was 353.
- **Cause.** A moved box is counted in two cells, so the root sealed too early and reopened the round. The rebuilt round had the sums, but none of the running means.
- **Fix.** Each cell adds up the means of its own updates. The root keeps its own from before it adds the first part, since the cells send theirs again. A recovery also keeps the means of each cell's round that lost no sum. A round that did lose one still drops its means: keeping them by sum would double their cost for every update.
- **Tests.** `test_rounds.py::test_reopened_round_has_the_metrics_of_each_update_once` and the test after it. The open part is `test_recovery_keeps_the_metrics_of_the_other_sums_of_a_cell`.
- **Cost.** One copy of the root's means in each round. It waits for cluster version 5.
