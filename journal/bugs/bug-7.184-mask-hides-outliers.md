# 7.184 A constant mask turned off the outlier rule

- **Found by:** a tester, a model, as a lead. Repeated with four real agents.
- **Symptom:** with a buffer of -1e9 in the model, one box's step of 100,000 beside steps of 1 had its full weight.
- **Cause:** no step under half of the model's norm is an outlier, and the norm included the buffer.
- **Fix:** the norm omits the values of magnitude 8,192 or more that the round left unchanged, and in version 0 all such values. A stored task gets that norm with its next version.
- **Rejected:** omitting every unchanged tensor, which would lower the limits of a task with a frozen trunk.
- **Limit:** a constant table of smaller values still raises the limit by half of its norm.
- **Test:** `tests/aggregation/test_optimizers.py::test_model_norm_omits_a_constant_mask`, which failed before.

## Masks of smaller values

- **Symptom:** With four real agents and a 49 × 49 triangular mask of -100, one box's step of 1,000 beside steps of 1 gave version 3 a weight of 753.25, not 4.
- **Fix:** In a tensor that has only zeros and one negative value, constant values count as a mask from magnitude 16. The same run gave 4.001. The rule ends if a box changes the mask.
- **Cost:** For a tensor of 100 MB, 4 µs if it is random, 0.2 ms if it starts with zeros, and 8 ms if it has only zeros.
- **Tests:** `test_model_norm_omits_a_constant_mask_of_smaller_values`, which failed before, and `test_model_norm_includes_a_frozen_tensor_that_resembles_a_mask`.

## Open: other constant tables

- **Failed attempt:** A build omitted every unchanged value. The norm of a model with a frozen trunk fell from 99.8 to 1.01, and an honest step of 1 beside steps of 0.01 became an outlier in the state machine. The values do not say whether a constant tensor is a table or a frozen layer.
- **Expected failure:** `aggregation/test_optimizers.py::test_model_norm_omits_a_constant_table`.
- **Follow-up (a new tester, a model):** On real processes, a model with a mask of -100 had the same outliers as one without. So a step of 1 beside steps of 0.01 is now an outlier if the rest of the model has norm 1. A trainable bias was taken for a mask ([7.379](bug-7.379-initial-bias-taken-for-mask.md)). The changed test is stricter.
