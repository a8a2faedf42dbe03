# 2.4: a complex trunk took only the first member's training

- **Found by** the agent tester, a model.
- **Symptom.** Without `train_merged`, a complex64 trunk tensor was the first member's.
- **Cause.** `_average_trunks` skipped complex tensors, and integer and Boolean ones too.
- **Fix.** Complex tensors are averaged and count in the affinity. Integer and Boolean tensors take the rounded
  mean delta. A member's tensor of another shape is `invalid_tensors`.
- **Tests.** `gateway/test_merged_arithmetic.py`.
- **Cost.** None.
- **Without the fix.** That test fails if complex tensors are skipped, but passed when integer and Boolean ones were.
  The added `agent/test_trainers.py::test_complex_integer_and_boolean_trunks_take_the_members_mean` fails in both cases.
