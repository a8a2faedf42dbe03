# 16.105 A bfloat16 value on an edge fell into the lower bin

- **Found by:** a tester, a model, as a lead from reading. The developer of `best`, a model, reproduced it by calling `count_histogram`.
- **Symptom:** bfloat16's 0.7 was counted below the edge 0.7.
- **Cause:** The edges were rounded to the values' dtype only for float16 and float32, and a PyTorch tensor had become float32 by then.
- **Fix:** The samples keep bfloat16, and the edges are rounded to it too.
- **Test:** `test_metrics.py::test_bfloat16_value_on_an_edge_is_in_the_bin_above_it`, which failed before.
- **Cost:** `lomara.metrics` imports `ml_dtypes`. Values of float8, and edges of bfloat16, are still taken exactly.
