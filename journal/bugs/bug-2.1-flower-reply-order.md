# 2.1 A Flower app's tensors were published under each other's names

Fixed. Found by the field tester, a model.

**How it showed.** A `ClientApp` replied with the keys "0" to "11" in sorted order, and 10 of 12 tensors changed names.

**Cause.** A reply whose keys are indices was read in its dictionary's order.

**Fix.** Each array is looked up by its key, as Flower's FedAvg does.

**Test.** `tests/agent/test_model_naming.py::test_reply_is_matched_by_its_keys_in_any_order`, which fails without the fix.

**Cost.** None.
