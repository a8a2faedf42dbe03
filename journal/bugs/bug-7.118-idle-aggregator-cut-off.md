# 7.118: an idle aggregator that was cut off from the other aggregators stalled a task

- **Found by** the core tester, a model. It is what remained of 4.1.
- **Symptom.** One of three separate aggregators lost its links to the other two between two rounds. The leases of the
  boxes connected to it expired, a task that needed them published nothing, and `lomara status` showed no problem.
- **Cause.** Only a failed store made a worker failing. This one could not fetch the next model, so it received no
  upload and never tried a store.
- **Fix.** A fetch that ends with `unavailable` requests a probe, and a failed probe counts as a failed store.
  Counting the fetch itself was rejected: a blob whose holders are down would make every healthy worker failing.
- **Test.** `tests/storage/test_isolated_worker.py`. With six real agents, the node was excluded within 30 s, and the
  task then published every round.
- **Cost.** While fetches fail, a worker stores up to one 5-byte orphan blob a second.
