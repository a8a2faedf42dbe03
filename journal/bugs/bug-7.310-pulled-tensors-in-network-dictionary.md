# 7.310 Pulled tensors in a network's dictionary confirm no order (open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** A BatchNorm network's `load_file` tensors were submitted and pulled. With `{**network.state_dict(), **pulled}`, a `NumPyClient` then failed its lease. 92ef98a was right. So are `load_state_dict(pulled)` before the submission, and a pull of the submitted file's content.
- **Cause:** Since 7.305 such a mixed-dtype dictionary stores an unconfirmed order, and since 7.307 any of its pulled tensors makes a dictionary's order unconfirmed.
- **Failed attempt:** Trusting pulled tensors whose order has changed fixed the symptom. It also confirmed a loader's random order after one tensor was removed and a new one appended, which brings back 7.307. From a pull in the order `bca`, that edit and the test's dictionary both give `cab`.
- **Failed attempt:** Storing no entry for a loader's tensors in the layout's order fixed the BatchNorm case. A loaded float64 `enc` and float32 `dec` were then pulled as `dec`, `enc`, which brings back the sorted pull of 7.304.
- **Why it is open:** Both attempts, measured on the SDK alone, replace a lease that fails with its reason by a wrong order without an error.
- **Test:** `test_pulled_tensors_in_a_dictionary_of_the_network_record_its_order` in `tests/agent/test_model_naming.py`, expected to fail.
