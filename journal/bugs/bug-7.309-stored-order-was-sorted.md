# 7.309 A file stored in the network's order reached trainers sorted (partly open)

- **Found by:** the sixth tester of the client fixes, a model, on real processes.
- **Symptom:** A file had `stem`, `mid`, `out` and `head` at increasing offsets. A native trainer that reads by position swapped them without an error, also in a task that 92ef98a had stored. 92ef98a was right.
- **Cause:** The fix of 7.305 computed the canonical layout's order instead of reading the file's.
- **Fix:** Without tied names or a merge, trainers get the order of the offsets, as on 92ef98a. Both real reruns were right.
- **Test:** `test_file_stored_in_network_order_trains_in_that_order` in `tests/agent/test_model_naming.py`, which failed first.
- **Second fix:** 92ef98a listed tied names last, which is right for a `save_model` file of `embed`, `mid` and a tied `head`. That order is restored, also in merged jobs, and the SDK stores a sorted dictionary's order wherever it differs from this default. Real reruns were right for a task of 92ef98a, a new task and a family. Tests: `test_file_whose_last_layer_is_tied_trains_in_network_order`, which failed first, and the next test.
- **Open:** With a tied layer in the middle of sorted names, a file or an earlier SDK's dictionary swaps tensors in such a trainer. Real runs were wrong on 92ef98a too, and right only between the two fixes. Networks of `embed`, `head`, `mid` and of `embed`, `mid`, `head` write the same file, so no order serves both. As in 7.306, the fix prefers the programs that worked on 92ef98a. Test: `test_file_whose_middle_layer_is_tied_trains_in_network_order`, expected to fail.
- **Review** of the first fix (the seventh tester of the client fixes, a model): three versions, two `ClientApp`s, FedAdam and the `int8` and `bfloat16` encodings were right on real processes. The review found 7.336 and 7.337.
- **Review** of the second fix and 7.336 (the eighth tester of the client fixes, a model): five networks were submitted as a `state_dict`, arrays, a file and a pulled model, with native and Flower trainers, alone and merged. Of 224 real tasks, 204 were right, none was wrong, and 20 failed a lease. Two were the open case above. In 18, a `NumPyClient` got a pulled dictionary whose names were sorted or in a file's order, for which 92ef98a's code records no order either.
