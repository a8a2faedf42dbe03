# 7.254 An evaluation-only task called a ClientApp's `train`

- **Found by:** the tester of clients and connectors, a model, on real processes.
- **Symptom:** With an ordinary safetensors file, every lease failed with `KeyError` because `[config]` had no `lr`, or expired in the training.
- **Cause:** `evaluate` always trained first to learn the tensor order, also for an app that reads by key.
- **Fix:** It evaluates in the order of the layers' names and in a rotation of it. If every metric is equal, the order does not matter and nothing trains.
- **Test:** `tests/agent/test_flower_order.py::test_app_that_reads_by_key_is_evaluated_without_training`, which failed first.
- **Cost:** One more evaluation while the order is unknown, or two for an app that reads by position.
- **Limits:** A random metric or a duration differs between the two calls, so such an app still trains. An app that reads by position, accepts any order, and has equal metrics in two wrong orders is believed.
- **Follow-up tester:** Real processes showed two regressions, 7.283 and 7.284. 92ef98a had this bug.
