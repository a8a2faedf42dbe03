# 16.110 A Flower app's fractional `num-examples` was truncated

- **Found by:** the client tester, a model, on real processes. Release 0.5.0 has it too, and 10.14 was the same mistake for NVFlare.
- **Symptom:** Weights of 1.1 and 1.9 published 0.5, where Flower's FedAvg gives 0.6333, without a warning.
- **Cause:** The adapter converted the metric with `int`.
- **Fix:** It passes the exact fraction. The script now publishes 0.6333.
- **Test:** `agent/test_flower_context.py::test_weight_is_the_exact_number_of_examples`.
- **Cost:** Until the log has format 5, such a lease fails with `fractional_sample_count`.
