# 10.1: A merged head diverged under `fedavgm`'s default rate

- **Found by** the followups tester, a model.
- **Symptom.** A head whose only updates were stale reached 73.5, where its optimum is 1.
- **Cause.** The default rate followed the staleness by the trunk's weights, which a box without samples of that task dominated.
- **Fix.** `list_head_entries` gives the round as the task alone would have it, and every value in `HeadRules` is computed from that by the trunk's
  functions. A job keeps the decaying staleness of each head that differs, also through a split. It waits for cluster version 5.
- **Tests.** `core/test_head_rules.py::test_head_equals_that_of_the_task_alone`, which failed before. The differential reference had copied the mistake, and now uses each head's weights.
- **Cost.** One more pass over a round's entries for each member, if their weights differ. A fork has one staleness, so it takes the larger of its head's and its trunk's.
