# 4.9: a cold start hung behind a stale node list

- **Found by** the operations tester, a model.
- **Showed** when the first coordinator had been down during two removals.
- **Cause.** The others left the cold start to it, and it waited for the removed nodes.
- **Fix.** Statuses carry the node list, and a supervisor uses the latest: the one with more revoked certificates,
  then more nodes. If the first stopped node still runs no cold start, the next does after 10 s.
- **Test.** `test_node_that_missed_two_removals_runs_the_cold_start` fails at 92ef98a.
- **Cost.** Larger status messages.
