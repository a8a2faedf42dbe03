# 7.298 A node's stop lost the evaluations in transit

- **Found by:** a model, as a lead. A new tester of the core, a model, confirmed it.
- **Symptom:** On a real cluster, an evaluation reached a worker 0.1 s after its SIGTERM. The version had none, and the task reported `evaluate.no_evaluation`. Without the signal it counted.
- **Cause:** Only a gateway's worker had the drain of [7.252](bug-7.252-stop-loses-evaluations-in-transit.md).
- **Fix:** Every worker drains. The evaluation then counted in four stops of a whole node, three of them the leader's.
- **Test:** `tests/aggregator/test_stop.py`, which failed first. The tests of 7.252 now patch the shared module.
- **Cost:** A node's stop takes up to 2 s longer.
- **Limit:** An evaluation in transit is still lost in a crash, or if no leader commits it within those 2 s.
- **Follow-up:** A new tester, a model, lost one in a real stop of a whole cluster and of a single-node cluster. Every stop ended within 2.9 s, also without a quorum. `test_stop_without_a_leader_keeps_an_evaluation` is expected to fail. No fix was attempted: the box protocol needs an acknowledgement, and stopping the workers before the coordinator covers neither a crash nor a lost quorum.

## Acknowledged evaluations

- **Fix:** A worker sends `evaluation_receipt` once the report is committed. Until then the box keeps the evaluation, and repeats it *before* its next Hello, which would end the lease. For the leader a repetition equals a delayed message, so no rule or log format changed. A header of the WebSocket upgrade negotiates both, so earlier releases see neither.
- **Rejected by reasoning:** Listing an ended lease as running needs no protocol change, but restarts it in the usage and under `max_leases`, and a rejected lease would still lose its evaluation.
- **Tests:** `test_agent_repeats_the_evaluation_of_an_ended_lease_after_a_crash`, with a real agent and node, fails without the repetition. `tests/agent/test_repeated_evaluation.py` has each reason to stop repeating.
- **Cost:** One message for each evaluation. A box keeps one for each job, at most 128, and repeats each at most 8 times, since a worker that refuses it closes the connection. A box that was offline during its site's pause or withdrawal still repeats what it had sent before.
- **Still open:** The evaluation is lost if the agent restarts too, or returns after the lease's deadline, or if the agent or the next worker is of an earlier release. The two expected failures in those files show a box that does not return, and an earlier worker. Accepting it after the deadline would keep a version from becoming final. Storing it on the box was not attempted.
- **Real runs:** Six agents used nodes, a gateway and a gateway with `min_sum_size = 2`, while workers were paused and, except the last, killed. After 16 faults, all 46 versions had each box exactly once. With agents of the earlier releases, 2 of 42 versions lacked evaluations after 15 faults. The new agents also published 46 versions through 10 faults with the last release's nodes and gateways, where an evaluation was still lost.
- **Follow-up:** A new tester, a model, found [7.370](bug-7.370-evaluation-counts-after-site-pause.md) and [7.371](bug-7.371-revoked-box-repeats-evaluation.md). With real agents, a repetition counted once after a crash of a worker, a gateway or a whole single-node cluster. It did not count after a revocation, a readmission, a change of `config`, a deletion with a reused name or a restore. It was not sent after a change of the policy or of `min_sum_size`. It counts after its task's cancellation, as any late evaluation does. With two workers in each gateway, all 20 versions were exact after 12 faults. In runs with earlier releases, evaluations were missing only with their agents or nodes.
- **Second follow-up:** A new tester, a model, used five real agents, three of them with `min_sum_size = 2`. Every version had each box exactly once: 43 after 7 crashes and 8 stops of a whole three-node cluster, 14 of each merged task after 9 worker faults, and 16 after 10 faults with two gateways at each site. In two runs that traced the gateways, none of 68 means had fewer than two boxes, and no box was in two means of one version.
