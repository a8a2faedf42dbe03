# 7.92: a task whose updates are on a node with a slow link waits for it

Open. In `92ef98a` it is hidden by 7.70.

- **Found by** the tester of the health changes, a model.
- **Symptom.** After the fix of 7.70, in two of three runs of its case, a task with 6 s rounds and four boxes
  published nothing for about 90 s. In one of them all receipts also stopped for the last 20 s, which is unexplained.
- **Cause**, from reading. The node counts as slow only after 30 s plus 1 s for each 2 MB. Even then it keeps the
  updates that it has received, because `store_sum` returns them only after a failure. Their boxes wait.
- **Test.** `storage/test_slow_senders.py::test_excluded_worker_returns_the_updates_of_an_overdue_sum`, a strict xfail.
- **Untried fix.** Abandon an overdue sum on an excluded node. If every link is slow, that could move updates from
  node to node without storing any, so it needs a test of that case.
