# 7.236: a restore's seed started the cluster a second time, and undid revocations

- **Found by** the follow-up tester of the operator's fixes, a model, from a lead.
- **Symptom.** A restored cluster confirmed a task and a revocation. Then a coordinator lost its `data/`, and got the cluster
  directory's again. `cluster recover` reported a quorum, without the task. The user was admitted again, and the
  node overwrote the `access.json` that had the revocation.
- **Cause.** The cluster directory keeps the seed, and nothing showed that it had been used. Since the fix of 7.150, one
  such node sufficed.
- **Fix.** At its start, a node deletes a seed and its bootstrap marker if its `access.json` is from that history or a later
  one. A recovery uses no seed if a reachable node has neither a log nor that marker, or if an earlier release wrote the seed.
  It then names `lomara restore`, which keeps the revocations.
- **Limit.** If every reachable coordinator is a new machine with a whole copied directory, no file shows that the cluster ran. This is
  the same state as a first start after a restore, so the recovery proceeds, and says what it starts from. A survivor's log always
  outranked the seed, which two runs confirmed.
- **Tests.** `deployment/test_used_seed.py`, `test_recovered_nodes.py::test_recovery_refuses_a_seed_that_may_be_outdated`, and
  the case on real processes.
- **Cost.** If a reachable coordinator did not get its `data/`, it must get it, or be stopped, before a recovery from the seed.
- **Follow-up.** On real processes, with and without `data_directory`: the same backup twice, an older one, a used `data/` on one node
  and on all, kills during the first start, a late node, and a directory without its history number. No restore was blocked, and
  the cluster directory kept its seed. One regression: beside a `data_directory` with data, the node deleted the used seed and then advised
  emptying that directory "to use the backup". It now says to delete the copy: `test_used_seed_is_no_reason_to_empty_the_data_directory`.
  A second tester saw that advice on real processes at two successive starts, and following it lost no task.
