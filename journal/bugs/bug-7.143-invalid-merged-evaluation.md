# 7.143 One member's invalid evaluation discarded the others'

- **Found by:** the tester of the agent's fixes, a model, in three runs with real agents. It is a remainder of 7.108.
- **How it shows:** one merged member's `evaluate` returns a plain dictionary, or a scalar that is `None`. No member gets an evaluation from that lease.
- **Cause:** `_evaluate_models` called `_require_type` and `_copy_scalars` outside each member's `try`.
- **Fix:** `Execution._run_members` contains each member's call and every check of its result, including the sample count.
- **Test:** `tests/agent/test_merged_execution.py::test_invalid_evaluation_of_one_member_keeps_the_others`, which failed before. With real agents, the other member now gets its evaluation.
