# 7.309 A file stored in the network's order reached trainers sorted (partly open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** A file had `stem`, `mid`, `out` and `head` at increasing offsets. A native trainer that reads by position swapped them without an error, also in a task that 92ef98a had stored. 92ef98a was right.
- **Cause:** The fix of 7.305 computed the canonical layout's order instead of reading the file's.
- **Fix:** Without tied names or a merge, trainers get the order of the offsets, as on 92ef98a. Both real reruns were right.
- **Test:** `test_file_stored_in_network_order_trains_in_that_order` in `tests/agent/test_model_naming.py`, which failed first.
- **Open:** 92ef98a listed tied names last, which was right for a `save_model` file of `embed`, `mid` and a tied `head`. That trainer now swaps them without an error. The file equals a sorted `state_dict` of an earlier SDK, for which only the present order is right. Test: `test_file_whose_last_layer_is_tied_trains_in_network_order`, expected to fail. Both files are pulled sorted, as in 7.305.
