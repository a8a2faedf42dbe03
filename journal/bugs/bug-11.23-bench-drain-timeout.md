# 11.23: The benchmark reported lost updates that were only waiting

- **Found by** a tester of release 0.5.0, a model.
- **Symptom.** `bench workload` reported exactly-once as broken for three cancelled tasks, whose rounds later published exactly the pending updates.
- **Cause.** Without gateways it waited 30 s for the last round. A round waits for an open update until it is due.
- **Fix.** It always waits until the round is due, and 30 s more.
- **Tests.** `simulation/test_bench_drain.py`, which failed before.
- **Not found.** Why one update of each task stayed open in that run. It was not reproduced.
