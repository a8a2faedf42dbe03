# 7.296 A ClientApp that skips a key was evaluated in a wrong order

- **Found by:** the third tester of the client fixes, a model, on real processes.
- **Symptom:** An app that skips its BatchNorm's keys, as FedBN does, and reads the rest by position reported a loss of 1.033 instead of 0.997. 92ef98a reported 0.997.
- **Cause:** The two trial orders of 7.254 differed only in the index of the first name, which the app skipped.
- **Fix:** The second order is the reverse of the first, so every subset's order changes. The real rerun reported 0.997.
- **Test:** `tests/agent/test_flower_order.py::test_app_that_skips_a_key_and_reads_by_position_gets_its_own_order`, which failed first.
- **Cost:** Such an app trains once to show its order, as on 92ef98a.
