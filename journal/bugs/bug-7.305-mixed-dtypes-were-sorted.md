# 7.305 A dictionary with its widest dtype first reached trainers sorted (partly open)

- **Found by:** the fifth tester of the client fixes, a model, on real processes.
- **Symptom:** With a float64 `enc` and a float32 `dec`, a trainer that reads by position swapped them without an error. That also hit a real `state_dict` that 92ef98a's SDK submitted. 92ef98a was right.
- **Cause:** No entry was stored for the layout's order, which 92ef98a's agents use by default. The fix of 7.12 made the default the sorted order.
- **Fix:** Trainers get the layout's order again, and the SDK omits the entry only if both orders equal the dictionary's. The real reruns were right.
- **Tests:** `test_dictionary_with_mixed_dtypes_keeps_its_order` and the next test in `tests/agent/test_model_naming.py`, which failed first.
- **Cost:** A mixed-dtype dictionary in either order has another digest than with an earlier SDK.
- **Open:** Such a model from an earlier SDK is pulled sorted. It equals a file, and a pull in the layout's order would record that order after a conversion (7.286). Test: `test_earlier_submission_in_layout_order_is_pulled_in_that_order`, expected to fail.
