# 7.337 A merged job gives trainers a file's names sorted (open)

- **Found by:** the seventh tester of the client fixes, a model, on real processes.
- **Symptom:** Tasks `t0` and `t1` of a family had a file of `features` and the head `classifier`. A native trainer that reads by position swapped them without an error. 92ef98a was right, but swapped them too with tasks named `a0` and `a1`.
- **Cause:** A merge loses the file's offsets. 92ef98a listed a head where `task/name` sorts. Now it is listed where its own name sorts.
- **Failed attempt** (the eighth tester of the client fixes, a model): a merge stored each file's order as an unconfirmed `lomara.order`. The test's names were then right, but 92ef98a read that order as confirmed, which it does not now. Its agents would stop learning a `ClientApp`'s order, and swap tensors if the writer's order is not the network's (7.306). The same members also gave another digest of the merged model. This was measured on both releases' functions, not on real processes.
- **Why it is open:** An entry that earlier releases ignore avoids the first problem, but is a format change that must also survive splits and those releases' workers. It was not tried. The released order depends on the task's name: on 92ef98a, a real family of sorted dictionaries with a head in the middle and a tied name was wrong, and it is right now. Recording the offsets at a merge would help a file in the network's order, but not one of `save_file`, which is sorted.
- **Test:** `test_merged_file_trains_in_its_stored_order` in `tests/agent/test_model_naming.py`, expected to fail.
