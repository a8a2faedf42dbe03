# 7.283 An evaluation in two wrong tensor orders was reported

- **Found by:** the follow-up tester of clients, a model, on real processes.
- **Symptom:** An app that reads three equal shapes by position reported accuracy 0 for a model with accuracy 1. 92ef98a reported 1.
- **Cause:** The fix of 7.254 took equal metrics in two orders as proof that the app reads by key.
- **Fix:** The app must also raise, or give other metrics, when the keys are indices.
- **Test:** `tests/agent/test_flower_order.py::test_equal_metrics_in_two_wrong_orders_are_not_reported`, which failed first.
- **Cost:** One more call while the order is unknown. An app that reads by key raises in it.
- **Limit:** An app that needs the keys, also reads by position, and has equal metrics in two wrong orders is still believed.
