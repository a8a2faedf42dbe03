# 1.17: the disk of an interrupted recovery outranked later writes

- **Found by** the recovery tester, a model.
- **Showed** when node0 crashed during `cluster recover`, and the other two were recovered and confirmed a task.
  The next cold start hung, and the advised recovery chose node0. A crash between two renames hid the only log.
- **Cause.** Only a minority's recovery raised the generation, and it did so before it had succeeded.
- **Fix.** Every recovery takes a number from the cluster directory (`allocate_history_number`), and the history
  with the highest one wins. A recovery becomes final when its member first votes. Until then a majority's number
  is only in memory, and a minority's new directory has a marker, with which the supervisor reverses the renames.
  If most disks were written after their history was discarded, the cold start waits and names the choice.
- **Tests.** `test_later_recovery_of_a_majority_outranks_that_of_one_node` fails at 92ef98a. `test_recovery.py`
  crashes at each rename.
- **Cost.** The files `data/etcd/history-id` and `recovery-number`, and `authority/history-number`. A write
  confirmed between a sole voter's start and the supervisor's first check is undone if it crashes just then.
- **Failed attempt.** Storing the number as the generation changed the meaning of a released file.
