# 13.15: A paused worker delayed a round by 25 s

- **Found by** a tester, a model, with real agents.
- **Symptom.** A task that needs all four boxes published nothing for about 25 s after the worker of some of them was stopped.
- **Cause.** A box sent its next heartbeat after up to 10 s, and waited 8 s for the echo. It then queried the same worker for 5 s, and waited 3 s before it repeated its update.
- **Fix.** A `welcome` has `probe_seconds`: 2 s on a worker with up to 50 boxes, rising to the usual interval at 250. The echo's timeout is unchanged. After that timeout the box skips the query, which the redelivery repeats anyway, and starts its transfers elsewhere.
- **Measured** with three nodes and four real agents on two busy cores, as the time from the pause to the second next version, in four pauses each: 26.9 to 28.0 s before, and 14.2 to 15.1 s after. The two rounds take about 2 s of that.
- **Left.** The 8 s and the 3 s. A shorter timeout would make an overloaded worker's boxes reconnect together. A box that joins a worker with over 250 boxes gains only the 5 s, which was not measured.
- **Tests.** The last two of `agent/test_box.py`, and `aggregator/test_heartbeats.py`.
- **Cost.** Up to 41 more heartbeats a second for each worker. A worker's stall of 8 to 18 s makes more of its first 250 boxes reconnect.
