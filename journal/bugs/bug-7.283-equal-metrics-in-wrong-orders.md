# 7.283 An evaluation in two wrong tensor orders was reported

- **Found by:** the follow-up tester of clients, a model, on real processes.
- **Symptom:** An app that reads three equal shapes by position reported accuracy 0 for a model with accuracy 1. 92ef98a reported 1.
- **Cause:** The fix of 7.254 took equal metrics in two orders as proof that the app reads by key.
- **Fix:** The app must also raise, or give other metrics, when the keys are indices.
- **Test:** `tests/agent/test_flower_order.py::test_equal_metrics_in_two_wrong_orders_are_not_reported`, which failed first.
- **Cost:** One more call while the order is unknown. An app that reads by key raises in it.
- **Follow-up** (a second tester, a model): an app that checks the keys and reads by position still reported 0 on real processes. With three or more tensors, the extra call now has the model's keys on other arrays. Test: `test_app_that_checks_keys_and_reads_by_position_gets_its_own_order`, which failed first. Using those keys for two tensors too cost a lease in the test of 7.284.
- **Its cost:** If the exchanged shapes fit, an app that reads by key needs three whole evaluations. If the exchange also leaves its metrics equal, it trains once.
- **Review** (a third tester, a model): on real processes, such an app reported a loss of -1.345 before the change, and the correct 0.566 after it and on 92ef98a. The review found 7.296.
- **Open:** An app that reads both by key and by position, and has equal metrics in two wrong orders, is still believed. Its three answers are those of an app that reads by key. Only training every app (7.254) would tell. Test: `test_app_that_reads_by_key_and_by_position_gets_its_own_order`, expected to fail.
