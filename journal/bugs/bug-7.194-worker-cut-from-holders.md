# 7.194: a worker that was cut off from a model's holders kept its boxes idle

- **Found by** the core tester, a model.
- **Symptom.** One of four aggregators lost its links to the two that held a model. Its box's leases expired, the task that
  needed the box published nothing in 90 s, and `lomara status` showed no problem.
- **Cause.** The probe of 7.118 succeeded through the fourth aggregator, which was asked only for a copy that it already
  had.
- **Fix.** After the holders fail, a worker asks the other nodes to fetch the model for it, within the timeout of a
  relay (2 s plus 1 s for each 20 MB). A load for a peer does not do so, or two workers would keep asking each other.
- **Test.** `tests/storage/test_isolated_worker.py`. With two real agents and rounds of 12 s, the task published seven
  versions in 90 s.
