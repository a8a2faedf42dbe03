# 4.28: a task stalled for 60 s when the copy count rose

- **Found by** the recovery tester, a model.
- **Symptom.** A round that was being aggregated when the fifth coordinator was added published a minute late.
- **Cause.** The state machine discarded the result, which had two copies, and the leader waited for the order's timeout.
- **Fix.** The leader treats any discarded `RoundAggregated`, `JobComposed` or `SumsCompacted` that is still needed as
  a failed order, whatever the reason. The state machine is unchanged.
- **Test.**
  `leadership/test_aggregation_dispatch.py::test_round_is_ordered_again_at_once_if_its_result_has_too_few_copies`.
- **Cost.** That round is aggregated twice, as before.
