# 7.92: a task whose updates were on a node with a slow link waited for it

Fixed. In `92ef98a` it is hidden by 7.70.

- **Found by** the tester of the health changes, a model.
- **Symptom.** After the fix of 7.70, in two of three runs of its case, a task with 6 s rounds and four boxes
  published nothing for about 90 s. In one of them all receipts also stopped for the last 20 s, which is unexplained.
- **Cause.** An excluded node kept the updates that it had received, because `store_sum` returned them only after a
  failure. Their boxes waited.
- **Fix.** An excluded worker that has had an overdue sum abandons each sum that outlasts `train_seconds`. It does so
  only while that size has not been overdue on every other node (7.161), so updates do not move forever if every link is slow. The error is
  retryable (7.164).
- **Second fix.** The node got work again whenever its slow state expired. With 20 MB models and one node sending copies at 125 kB/s, 6 s
  rounds had two gaps of about 45 s in 110 s. The state now ends only once a probe (see 7.246) has the rate that the overdue blob needed. The same
  run then had one gap, of 55 s, and the node returned 8 s after its link did. Each is one run.
- **Third fix.** The probe kept two slow nodes slow together, so neither was excluded. Its tester, a model, slowed the second once it had
  the task's work: 240 s had 2 versions, as before the probe, when the work alternated between the two. A node whose probe was too slow although it stored nothing
  else is now no sign of overload while a healthy node remains. The same run had 29 versions. With all three links slow and 6 MB models, 330 s had 2 versions, against 1 before.
- **Failed attempt.** Only excluded workers probed, and the others' state expired. With every link slow, two nodes then kept exchanging the work, and 300 s had no version.
- **Cost.** Probes back off to 320 s, so a node can stay excluded for that long after its link recovers. After a long slowdown of every link, two of three nodes were.
  It stops no task: with two recovered nodes excluded, the third was killed, and the next version came after one 6 s round.
- **Tests.** `storage/test_slow_senders.py` and `leadership/test_exclusion_alternatives.py`. The first fails with either fix reverted. Both passed
  although the leader never told the workers of a faster node, so the second now reads the leader's orders.
  With the third fix reverted in the leader, four cases of the second fail. Reverted in the worker, the first's probe test fails.
- **Limits.** The first sum is overdue only after 30 s plus 1 s for each 2 MB. More than f slow nodes that all have work keep it.
- **Fourth fix.** Two slow senders filled both budgets for incoming copies. A slow copy that finds the second budget full now continues in an unnamed
  file, and reserves memory again once it is complete. If that file cannot be written, it keeps its memory. Aborting the copy was rejected because every link may be slow,
  and a budget for each sender because memory would grow with the cluster. `test_copy_overtakes_those_of_any_number_of_slow_senders` checks plain and striped copies over sockets.
