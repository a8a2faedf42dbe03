# 7.298 A node's stop lost the evaluations in transit

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed it.
- **Symptom:** On a real cluster, an evaluation reached a worker 0.1 s after its SIGTERM. The version had none, and the task reported `evaluate.no_evaluation`. Without the signal it counted.
- **Cause:** Only a gateway's worker had the drain of [7.252](bug-7.252-stop-loses-evaluations-in-transit.md).
- **Fix:** Every worker drains. The evaluation then counted in four stops of a whole node, three of them the leader's.
- **Test:** `tests/aggregator/test_stop.py`, which failed first. The tests of 7.252 now patch the shared module.
- **Cost:** A node's stop takes up to 2 s longer.
- **Limit:** An evaluation in transit is still lost in a crash, or if no leader commits it within those 2 s.
- **Follow-up:** A new tester, a model, lost one in a real stop of a whole cluster and of a single-node cluster. Every stop ended within 2.9 s, also without a quorum. `test_stop_without_a_leader_keeps_an_evaluation` is expected to fail. No fix was attempted: the box protocol needs an acknowledgement, and stopping the workers before the coordinator covers neither a crash nor a lost quorum.
