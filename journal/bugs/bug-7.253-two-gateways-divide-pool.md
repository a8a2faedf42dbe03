# 7.253 A restart of one of two gateways divided a pool of evaluations

- **Found by:** the tester of 7.242, a model, on real processes.
- **Symptom:** With `min_sum_size = 2`, the collecting gateway was stopped for a few seconds between two boxes' evaluations. Each gateway then held one, and both were reported as `evaluate.no_evaluation`. Without the stop both counted.
- **Cause:** An evaluation stayed with the worker that collected when it arrived. The waits of 7.147 and 7.242 covered only a restart of the receiver's own gateway.
- **Fix:** A worker holds each evaluation at once, and moves what it holds whenever a worker of a lower rank answers. It still sends each at most once. This replaces both waits, during which a second stop lost the evaluation.
- **Cost:** The unreleased `put_evaluation` became `put_evaluations`, with a list.
- **Tests:** `tests/gateway/test_held_evaluations.py::test_evaluation_joins_its_pool_when_the_collecting_gateway_returns`, which failed first. `tests/gateway/test_evaluation_forwarding.py` tested the removed wait, and now tests where the evaluations end up. The real run now has 2 evaluations.
- **Follow-up (a new tester, a model):** The rewritten test fails if a request is repeated, but omitted the retry, a stopping sender and a peer with a smaller `min_sum_size`, which now have tests. Beside a gateway of 92ef98a, a new one kept its evaluations and a training task's means were exact. That release's own means count as one box, so a task that only evaluates repeated their other boxes and got a wrong mean, as with that release alone. Real faults found [7.277](bug-7.277-deferred-sum-on-another-worker.md).
