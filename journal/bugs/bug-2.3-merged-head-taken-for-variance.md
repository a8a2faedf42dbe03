# 2.3: one member's BatchNorm froze another member's head tensor

- **Found by** the tasks tester, a model.
- **Symptom.** The negative elements of a bias never changed, because another member's head had a variance of that
  name.
- **Cause.** `get_optimizer` applied the union of the members' patterns to every head.
- **Fix.** `AggregateRound.head_rules` gives each head its own member's patterns. The union applies to the trunk
  alone.
- **Tests.** `core/test_members.py::test_variance_of_one_head_is_no_rule_for_another`.
- **Cost.** During a rolling upgrade such a round waits for an upgraded aggregator.
- **Without the fix.** The test gets 0 for -1, whether the leader omits `head_rules` or the aggregation ignores their
  patterns.
