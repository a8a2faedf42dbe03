# 7.70: one node's slow link stopped every large task

Fixed; see also 7.92. `92ef98a` has it too.

- **Found by** the tester of the health changes, a model.
- **Symptom.** With 20 MB models and `memory_budget_mb = 200` (the ratio of 200 MB to the default), one of three
  nodes had a link of 125 kB/s. No task published for 100 s, and `lomara status` blamed a healthy node. Pausing
  the node instead stopped nothing.
- **Cause.** The slow node's copy and its spare each held a healthy node's whole memory for incoming copies, so the
  healthy nodes' copies waited. Its slow state expired after 20 s, while its store still ran.
- **Fix.** A slow copy moves to a second budget, for which its sender's next copies wait. None is aborted, because
  every link may be slow. A worker is slow while a store is overdue, and a worker reads from excluded nodes last.
- **Tests.** `storage/test_slow_senders.py`.
- **Cost.** While copies are slow, up to 20% more of the memory budget, or two blobs.
- **Limits.** Two slow senders can still fill both budgets. Without TLS, senders cannot be told apart.
