# 7.340 A box that changed its connection lost an evaluation

- **Found by:** the follow-up tester of [7.313](bug-7.313-new-session-loses-evaluations.md), a model.
- **Symptom:** Five real agents had three `evaluate.no_evaluation` in 19 gateway pauses and leader restarts. In the workers' traces, each box had moved from a node back to its gateway during that lease, and no worker received the evaluation.
- **Cause:** The agent sent an evaluation once, also on a connection that was ending, and then completed the lease on the next.
- **Fix:** After a Welcome, the agent repeats the evaluations of the leases that its Hello listed as running, unless they are revoked. Every release's leader counts one for each lease. With `min_sum_size` it repeats none, because two means with one evaluation could reveal it.
- **Test:** `tests/agent/test_repeated_evaluation.py`, whose first test failed first.
- **Real runs:** With eight agents, 6 gateway stops had 4 such errors before the fix, and 15 had none after it. Errors remained during the gateway's starts. The four that were traced each followed a revoked lease on an unchanged connection, which fits the documented omission after a lease that ends inside `evaluate`. The earlier 4 were not traced.
- **Limit:** The evaluation is still lost with `min_sum_size`, or if its lease ends before the next Hello. The file's last test shows the second with a scripted worker, as an expected failure. No fix was attempted: both need the acknowledgement of [7.298](bug-7.298-node-stop-loses-evaluations.md).
- **Follow-up:** A new tester, a model, added `tests/gateway/test_lost_evaluation.py`, which shows the loss with `min_sum_size` as an expected failure, and found [7.350](bug-7.350-repetition-after-policy-change.md). In ten real runs with three agents and two gateway crashes during the uploads, no evaluation counted twice, and none left alone with `min_sum_size`. They included a raised and a lowered `min_sum_size`, and the last release's gateway, nodes or both.

## Acknowledged evaluations

- **Fix:** The acknowledgement of [7.298](bug-7.298-node-stop-loses-evaluations.md) covers a lease that has ended. With `min_sum_size`, a box repeats an evaluation only to the worker process that it first sent it to, which pools one for each lease.
- **Tests:** `tests/gateway/test_lost_evaluation.py`, whose expected failure now passes. Its second test repeats an evaluation after a second grant, and checks that a restart changes the scope.
- **Cost:** That worker remembers each evaluated lease's ID until 600 s after its deadline.
- **Still open:** With `min_sum_size`, it is lost if the box reconnects to another worker. `test_running_lease_repeats_no_evaluation_in_another_scope` requires that: two workers that cannot reach each other could each put a copy into a mean, and the difference could reveal a box.
- **Follow-up:** A new tester, a model, restored `test_lease_that_ends_without_a_connection_repeats_its_evaluation`. Its replacement expects an evaluation before the Hello, which an earlier worker refuses, so no fix could pass it. The expected failure for two processes likewise only records the loss.
- **Limit:** A node does not know the site of a `fleet` certificate before the Hello. A simulated box's repetition to a node therefore counted after its site had gained a `min_sum_size`. Real boxes are unaffected. `test_fleet_box_gets_no_cluster_scope_with_min_sum_size` in `tests/gateway/test_lost_evaluation.py` is expected to fail. No fix was built: withholding the scope from a fleet would lose the evaluations of its other sites.
- **Second follow-up:** A new tester, a model, repeated that case and added its test. It deleted the expected failure for two earlier workers, because both releases refuse any message before the Hello. The restored test covers the same loss.
- **Check of the deletion:** Another tester, a model, made the agent repeat evaluations before an earlier worker's Hello. The deleted case detected that, and so did six remaining ones.
