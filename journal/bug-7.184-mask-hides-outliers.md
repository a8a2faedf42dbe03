# 7.184 A constant mask turned off the outlier rule

- **Found by:** a tester, a model, as a lead. Repeated with four real agents.
- **Symptom:** with a buffer of -1e9 in the model, one box's step of 100,000 beside steps of 1 had its full weight.
- **Cause:** no step under half of the model's norm is an outlier, and the norm included the buffer.
- **Fix:** the norm omits the values of magnitude 8,192 or more that the round left unchanged, and in version 0 all such values. A stored task gets that norm with its next version.
- **Rejected:** omitting every unchanged tensor, which would lower the limits of a task with a frozen trunk.
- **Limit:** a constant table of smaller values still raises the limit by half of its norm.
- **Test:** `tests/aggregation/test_optimizers.py::test_model_norm_omits_a_constant_mask`, which failed before.
- **Expected failure:** `aggregation/test_optimizers.py::test_model_norm_omits_a_constant_mask_of_smaller_values`.
