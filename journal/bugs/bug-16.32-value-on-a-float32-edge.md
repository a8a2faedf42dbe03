# 16.32: A value that equalled a float32 edge fell into the lower bin

- **Found by** a tester of the fixes, a model.
- **Symptom.** With float32 edges, `count_histogram(edges.tolist(), edges)` put 0.7 and 0.9 below their own edges. A float8 tensor raised `TypeError`. Both worked in 0.5.0.
- **Cause.** An edge was replaced by its shortest decimal, which can be above its exact value. Of the dtypes that NumPy lacks, only bfloat16 was widened.
- **Fix.** An edge is the lower of the two, and float8 is widened too.
- **Tests.** `test_metrics.py::test_value_that_equals_a_float32_edge_is_in_the_bin_above_it` and `test_float8_tensor_is_converted`, which failed before.
- **Cost.** None.
