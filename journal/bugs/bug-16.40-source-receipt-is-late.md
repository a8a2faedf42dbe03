# 16.40 A `state_from` lease did not wait for its source's receipt

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An agent restarted while its gateway held its update, the task finished with that update, and the gateway hung. The successor started from the local tensors of the update before, with no error, in 2 of 2 runs.
- **Cause:** A lease waited only for the unanswered updates of its own job. The query to the hung gateway took 5 s, and the grant came first.
- **Fix:** The grant names the sources that have ended, and the box resolves its updates of those before it reads the files.
- **Rejected:** Waiting for every source. A gateway can hold a running source's update for longer than a fork's lease, and a Resolve would abandon it.
- **Limit:** The successor of a running or paused source gets the values of the latest receipt that the box has seen. So does a box whose agent, worker or leader is of 0.5.0.
- **Tests:** `tests/agent/test_source_receipts.py`, `tests/leadership/test_ended_sources.py`.
- **Cost:** One trailing field in a grant, which no stored state has.
